set(test_parts 4)
varde_library(catalog varde_replication varde_map)
target_link_libraries(catalog_test varde_simenv)
