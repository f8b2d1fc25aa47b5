stripeline_library(striping DEPS coding placement)
