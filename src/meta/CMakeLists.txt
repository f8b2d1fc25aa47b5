stripeline_library(meta DEPS metalog client)
