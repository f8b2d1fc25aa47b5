stripeline_library(placement DEPS topology)
