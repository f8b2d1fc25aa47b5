stripeline_library(net DEPS config proto Boost::headers OpenSSL::SSL spdlog::spdlog prometheus-cpp::core nlohmann_json::nlohmann_json Threads::Threads)
