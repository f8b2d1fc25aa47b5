stripeline_library(planning DEPS coding placement striping)
