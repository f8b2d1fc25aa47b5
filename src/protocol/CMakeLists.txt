stripeline_library(protocol DEPS scheduling proto)
