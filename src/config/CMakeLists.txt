stripeline_library(config DEPS base PkgConfig::toml)
