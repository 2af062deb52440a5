varde_library(check varde_client varde_feature simdjson)
