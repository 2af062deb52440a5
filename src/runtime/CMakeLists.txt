varde_library(runtime varde_env ssl crypto)
# Beast 1.81 asserts, wrongly, that the last chunk of a body arrives in one piece.
target_compile_definitions(varde_runtime PRIVATE BOOST_DISABLE_ASSERTS)

add_executable(runtime_bench EXCLUDE_FROM_ALL bench_main.cc)
target_link_libraries(runtime_bench varde_runtime jemalloc)
