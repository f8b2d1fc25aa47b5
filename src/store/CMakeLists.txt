stripeline_library(store DEPS coding net)
target_link_libraries(stripeline_store PUBLIC uring)
