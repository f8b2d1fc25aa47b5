stripeline_library(coding DEPS base PkgConfig::isal)
