stripeline_library(metalog DEPS net protocol PkgConfig::rocksdb PkgConfig::grpc)
