stripeline_library(packing DEPS coding proto)
