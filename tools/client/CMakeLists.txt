set(test_labels real-time)
varde_library(client varde_base simdjson ssl)
# Beast 1.81 asserts, wrongly, that the last chunk of a body arrives in one piece.
target_compile_definitions(varde_client PRIVATE BOOST_DISABLE_ASSERTS)
