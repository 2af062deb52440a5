varde_library(map varde_base proj simdjson icuuc geos_c re2)

varde_program(feature_bench EXCLUDE_FROM_ALL feature/bench_main.cc)
target_link_libraries(feature_bench varde_map)
