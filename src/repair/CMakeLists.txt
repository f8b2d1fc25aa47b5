stripeline_library(repair DEPS archival)
target_sources(repair_test PRIVATE ../metadata/metadata_test_support.cc)
