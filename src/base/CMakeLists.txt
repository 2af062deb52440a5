varde_library(base fmt spdlog xxhash isal crypto Threads::Threads)
target_link_libraries(base_test varde_simenv)
