stripeline_library(metalog DEPS net metadata store PkgConfig::rocksdb PkgConfig::grpc)
