stripeline_library(pricing DEPS topology)
