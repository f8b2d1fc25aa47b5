stripeline_library(pacing DEPS leases scheduling proto)
