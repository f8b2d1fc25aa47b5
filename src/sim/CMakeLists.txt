stripeline_library(sim DEPS scheduling config archival nlohmann_json::nlohmann_json)
