stripeline_library(gateway DEPS client coding placement pugixml::pugixml)
