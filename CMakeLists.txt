cmake_minimum_required(VERSION 3.25)
file(STRINGS src/base/version.h version_line REGEX kVersion)
string(REGEX MATCH "[0-9]+\\.[0-9]+\\.[0-9]+" version "${version_line}")
project(Stripeline VERSION ${version} LANGUAGES C CXX)

if(NOT CMAKE_CXX_COMPILER_ID STREQUAL "Clang" OR CMAKE_CXX_COMPILER_VERSION VERSION_LESS 19)
  message(FATAL_ERROR "Stripeline needs clang 19 or later (g++ 12 miscompiles coroutines); found "
    "${CMAKE_CXX_COMPILER_ID} ${CMAKE_CXX_COMPILER_VERSION}. Run `cmake --preset release`.")
endif()

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)

enable_testing()
include(cmake/dependencies.cmake)
include(cmake/allocator.cmake)
include(cmake/targets.cmake)

add_subdirectory(proto)
# A library may depend only on those before it.
foreach(layer base coding topology placement pricing striping planning scheduling leases pacing
    packing metadata archival repair config net client store metalog meta node gateway dispatch
    maintenance monitoring sim archiver cli)
  add_subdirectory(src/${layer})
endforeach()

stripeline_programs(benchmarks "*_benchmark.cc")
stripeline_programs(fuzz "*_fuzzer.cc" -fsanitize=fuzzer)
stripeline_programs(examples "*.cc")
add_subdirectory(tests/simulation)

add_subdirectory(lab/client)
add_subdirectory(lab/emulated_disk)
set(LAB_PACKAGE_DIRECTORY ${PROJECT_SOURCE_DIR}/lab)
configure_file(cmake/stripeline-lab.in bin/stripeline-lab @ONLY)

include(cmake/install.cmake)
