varde_library(rpc varde_env)
target_link_libraries(rpc_test varde_simenv)
