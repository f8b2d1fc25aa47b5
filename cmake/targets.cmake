# Functions that declare Stripeline's libraries, tests and programs.

set(STRIPELINE_WARNINGS -Wall -Wextra -Werror -Wno-missing-field-initializers)

# Builds every *_test.cc below `directory` into one GoogleTest program, linked with ARGN.
function(stripeline_test name directory)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${directory}/*_test.cc ${directory}/*_test_support.cc)
  if(NOT sources)
    return()
  endif()
  add_executable(${name} ${sources})
  target_compile_options(${name} PRIVATE ${STRIPELINE_WARNINGS})
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR})
  target_compile_definitions(${name} PRIVATE STRIPELINE_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}")
  target_link_libraries(${name} PRIVATE ${ARGN} GTest::gmock GTest::gmock_main)
  add_test(NAME ${name} COMMAND ${name} --gtest_brief=1)
endfunction()

# Builds the current directory into the library stripeline_<name> and the test <name>_test.
# DEPS and TEST_DEPS name earlier Stripeline libraries without the prefix, or imported targets.
function(stripeline_library name)
  cmake_parse_arguments(ARG "" "" "DEPS;TEST_DEPS" ${ARGN})
  foreach(dependency IN LISTS ARG_DEPS)
    if(NOT dependency MATCHES "::" AND NOT TARGET stripeline_${dependency})
      message(FATAL_ERROR "${name} depends on ${dependency}, which is not an earlier layer")
    endif()
  endforeach()
  list(TRANSFORM ARG_DEPS PREPEND stripeline_ REGEX "^[^:]+$")
  list(TRANSFORM ARG_TEST_DEPS PREPEND stripeline_ REGEX "^[^:]+$")

  set(target stripeline_${name})
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  list(FILTER sources EXCLUDE REGEX "_test(_support)?\\.cc$")
  if(sources)
    add_library(${target} STATIC ${sources})
    target_compile_options(${target} PRIVATE ${STRIPELINE_WARNINGS})
    set(scope PUBLIC)
  else()
    add_library(${target} INTERFACE)
    set(scope INTERFACE)
  endif()
  target_include_directories(${target} ${scope} $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src>)
  target_link_libraries(${target} ${scope} ${ARG_DEPS})
  set(STRIPELINE_LIBRARIES ${STRIPELINE_LIBRARIES} ${target} CACHE INTERNAL "")

  stripeline_test(${name}_test ${CMAKE_CURRENT_SOURCE_DIR} ${target} ${ARG_TEST_DEPS})
endfunction()
set(STRIPELINE_LIBRARIES "" CACHE INTERNAL "")

# Builds one program from each file in `directory` that matches `pattern`, together with the
# sources in the subdirectory of the same name. ARGN holds link options.
function(stripeline_programs directory pattern)
  file(GLOB sources CONFIGURE_DEPENDS ${directory}/${pattern})
  foreach(source IN LISTS sources)
    get_filename_component(name ${source} NAME_WE)
    file(GLOB parts CONFIGURE_DEPENDS ${directory}/${name}/*.cc)
    add_executable(${name} ${source} ${parts})
    target_compile_options(${name} PRIVATE ${STRIPELINE_WARNINGS})
    target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR})
    target_link_options(${name} PRIVATE ${ARGN})
    target_link_libraries(${name} PRIVATE stripeline_allocator ${STRIPELINE_LIBRARIES} CLI11::CLI11)
  endforeach()
endfunction()
