stripeline_library(dispatch DEPS client)
