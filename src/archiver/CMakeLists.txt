stripeline_library(archiver DEPS dispatch maintenance monitoring sim)
