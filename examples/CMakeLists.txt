# A separate project that uses the installed package:
#   cmake -S examples -B /tmp/example -DCMAKE_CXX_COMPILER=clang++-19 -DCMAKE_PREFIX_PATH=PREFIX
#   cmake --build /tmp/example && /tmp/example/plan_stripes
cmake_minimum_required(VERSION 3.25)
project(stripeline_example CXX)

find_package(Stripeline REQUIRED)

add_executable(plan_stripes plan_stripes.cc)
target_link_libraries(plan_stripes PRIVATE stripeline::planning)
