stripeline_library(node DEPS client store)
