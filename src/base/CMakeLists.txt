varde_library(base fmt spdlog xxhash isal crypto Threads::Threads)
target_compile_definitions(varde_base PUBLIC SPDLOG_COMPILED_LIB SPDLOG_FMT_EXTERNAL)
target_link_libraries(base_test varde_simenv)
