# platform.cc and rpc.cc define the product's clocks, timers, threads and RPC again, so the linker
# leaves the libraries' own versions out.
file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(fault_simulation ${sources})
target_compile_options(fault_simulation PRIVATE ${STRIPELINE_WARNINGS})
target_include_directories(fault_simulation PRIVATE ${PROJECT_SOURCE_DIR})
target_link_libraries(fault_simulation PRIVATE
  stripeline_archiver stripeline_gateway stripeline_meta CLI11::CLI11)
