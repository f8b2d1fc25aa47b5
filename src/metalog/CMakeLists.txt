stripeline_library(metalog DEPS net protocol store PkgConfig::rocksdb PkgConfig::grpc)
