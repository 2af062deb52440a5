# Each .cc file is one libFuzzer target. scripts/fuzz builds and runs them.
file(GLOB targets CONFIGURE_DEPENDS *.cc)
foreach(source ${targets})
  cmake_path(GET source STEM name)
  varde_program(fuzz_${name} EXCLUDE_FROM_ALL ${source})
  if(NOT name STREQUAL "http")  # It builds in a tenth of the time without them.
    target_link_libraries(fuzz_${name} varde_sim varde_bulk)
  endif()
  target_link_libraries(fuzz_${name} varde_runtime simdjson -fsanitize=fuzzer)
endforeach()
