stripeline_library(leases DEPS scheduling proto)
