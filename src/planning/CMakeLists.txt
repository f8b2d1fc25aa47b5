stripeline_library(planning DEPS pricing striping)
