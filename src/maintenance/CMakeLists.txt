stripeline_library(maintenance DEPS dispatch)
target_sources(maintenance_test PRIVATE ../metadata/metadata_test_support.cc)
