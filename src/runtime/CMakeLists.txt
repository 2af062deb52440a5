set(test_labels real-time)
varde_library(runtime varde_base ssl crypto curl)
# Beast 1.81 asserts, wrongly, that the last chunk of a body arrives in one piece.
target_compile_definitions(varde_runtime PRIVATE BOOST_DISABLE_ASSERTS)
if(NOT VARDE_SANITIZE)
  target_link_libraries(runtime_test jemalloc)
endif()
