varde_library(db varde_rules varde_shard)
target_link_libraries(db_test varde_simenv)
