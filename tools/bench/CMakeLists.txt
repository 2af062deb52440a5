varde_library(bench varde_bulk)

# A program of its own, so that the server does not depend on libpq.
find_package(PostgreSQL QUIET)
if(PostgreSQL_FOUND)
  varde_program(postgis_bench EXCLUDE_FROM_ALL postgis/main.cc postgis/connection.cc postgis/load.cc postgis/target.cc)
  target_link_libraries(postgis_bench varde_bench PostgreSQL::PostgreSQL)
endif()
