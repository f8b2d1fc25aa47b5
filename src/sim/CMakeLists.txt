stripeline_library(sim DEPS scheduling config nlohmann_json::nlohmann_json)
