set(test_parts 4)
varde_library(replication varde_base)
target_link_libraries(replication_test varde_simenv)
