stripeline_library(monitoring DEPS maintenance)
