stripeline_library(gateway DEPS client pugixml::pugixml)
