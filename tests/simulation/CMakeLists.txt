stripeline_test(simulation_test ${CMAKE_CURRENT_SOURCE_DIR} stripeline_meta stripeline_dispatch)
file(GLOB sources CONFIGURE_DEPENDS *.cc)
target_sources(simulation_test PRIVATE ${sources})
