stripeline_library(monitoring DEPS maintenance nlohmann_json::nlohmann_json)
