stripeline_library(net DEPS config proto Boost::headers OpenSSL::SSL spdlog::spdlog prometheus-cpp::core nlohmann_json::nlohmann_json Threads::Threads)
target_link_libraries(stripeline_net PUBLIC ${IPSEC_MB_LIBRARY})
