varde_library(bulk varde_api varde_client varde_feature zstd)
