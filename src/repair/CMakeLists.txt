stripeline_library(repair DEPS archival)
