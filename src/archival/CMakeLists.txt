stripeline_library(archival DEPS leases pacing metadata)
