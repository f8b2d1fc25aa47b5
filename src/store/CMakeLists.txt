stripeline_library(store DEPS coding net)
