stripeline_library(client DEPS net repair)
