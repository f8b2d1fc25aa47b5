stripeline_library(metadata DEPS packing)
