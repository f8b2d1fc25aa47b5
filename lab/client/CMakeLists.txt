# The lab's compiled S3 client.
add_executable(stripeline-lab-client main.cc
  ${PROJECT_SOURCE_DIR}/benchmarks/s3_benchmark/s3_connection.cc)
target_compile_options(stripeline-lab-client PRIVATE ${STRIPELINE_WARNINGS})
target_include_directories(stripeline-lab-client PRIVATE ${PROJECT_SOURCE_DIR})
target_link_libraries(stripeline-lab-client PRIVATE stripeline_gateway CLI11::CLI11)
# `stripeline-lab` expects it beside itself.
add_dependencies(stripeline stripeline-lab-client)
