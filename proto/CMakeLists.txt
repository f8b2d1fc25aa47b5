file(GLOB definitions CONFIGURE_DEPENDS *.proto)
foreach(definition IN LISTS definitions)
  get_filename_component(name ${definition} NAME_WE)
  add_custom_command(
    OUTPUT ${name}.pb.cc ${name}.pb.h
    COMMAND protobuf::protoc -I ${PROJECT_SOURCE_DIR} --cpp_out ${PROJECT_BINARY_DIR} ${definition}
    DEPENDS ${definitions})
  list(APPEND sources ${name}.pb.cc)
endforeach()

add_library(stripeline_proto STATIC ${sources})
target_include_directories(stripeline_proto SYSTEM PUBLIC $<BUILD_INTERFACE:${PROJECT_BINARY_DIR}>)
target_link_libraries(stripeline_proto PUBLIC protobuf::libprotobuf)
