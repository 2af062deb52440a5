# Each .cc file is one libFuzzer target. scripts/fuzz builds and runs them.
file(GLOB targets CONFIGURE_DEPENDS *.cc)
foreach(source ${targets})
  cmake_path(GET source STEM name)
  add_executable(fuzz_${name} EXCLUDE_FROM_ALL ${source})
  target_link_libraries(fuzz_${name} varde_sim varde_bulk varde_runtime -fsanitize=fuzzer)
endforeach()
