varde_library(simenv varde_base)
