stripeline_library(sim DEPS scheduling config monitoring)
