stripeline_library(maintenance DEPS dispatch)
