varde_library(cli varde_check varde_runtime varde_host varde_bench varde_client varde_map)
target_compile_definitions(varde_cli PUBLIC VARDE_VERSION="${PROJECT_VERSION}")

varde_program(varde main.cc)
target_link_libraries(varde varde_cli)
# `make dist` puts the shared libraries there.
set_target_properties(varde PROPERTIES BUILD_RPATH "$ORIGIN/../lib/varde")
target_link_options(varde PRIVATE "LINKER:--disable-new-dtags")
# This drops the listing of formats (base/codec_listing.h).
target_link_options(varde PRIVATE "LINKER:--gc-sections")
if(NOT VARDE_SANITIZE)
  target_link_libraries(varde jemalloc)
endif()
