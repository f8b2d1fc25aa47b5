stripeline_library(striping DEPS pricing)
