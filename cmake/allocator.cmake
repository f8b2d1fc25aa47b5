# jemalloc replaces glibc's allocator in the programs that link stripeline_allocator; see
# journal/allocator.md. A sanitizer brings its own allocator.
add_library(stripeline_allocator INTERFACE)
if(NOT "${CMAKE_CXX_FLAGS} ${CMAKE_CXX_FLAGS_RELEASE}" MATCHES "-fsanitize")
  find_library(JEMALLOC_LIBRARY libjemalloc_pic.a REQUIRED)
  target_link_libraries(stripeline_allocator INTERFACE
    "$<LINK_LIBRARY:WHOLE_ARCHIVE,${JEMALLOC_LIBRARY}>" Threads::Threads)
endif()
