stripeline_library(sim DEPS scheduling config protocol nlohmann_json::nlohmann_json)
