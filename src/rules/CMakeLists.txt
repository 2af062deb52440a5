varde_library(rules varde_feature geos_c re2)
