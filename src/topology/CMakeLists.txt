stripeline_library(topology DEPS base)
