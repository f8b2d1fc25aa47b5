stripeline_library(archiver DEPS dispatch maintenance sim)
