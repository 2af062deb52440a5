varde_library(check varde_api varde_client varde_map simdjson)
