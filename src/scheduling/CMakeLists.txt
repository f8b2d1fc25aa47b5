stripeline_library(scheduling DEPS planning)
