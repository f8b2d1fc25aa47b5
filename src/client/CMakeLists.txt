stripeline_library(client DEPS net protocol)
