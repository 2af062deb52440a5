set(test_parts 4)
varde_library(store varde_base varde_map lz4)
target_link_libraries(store_test varde_simenv)
