stripeline_library(pacing DEPS scheduling proto)
