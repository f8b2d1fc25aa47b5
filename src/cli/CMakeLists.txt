file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(stripeline ${sources})
target_compile_options(stripeline PRIVATE ${STRIPELINE_WARNINGS})
target_link_libraries(stripeline PRIVATE stripeline_allocator ${STRIPELINE_LIBRARIES} CLI11::CLI11)
