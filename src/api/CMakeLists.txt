varde_library(api varde_coordinator varde_catalog varde_map cjose)
file(GLOB profiles CONFIGURE_DEPENDS compat/*.cc)
target_sources(varde_api PRIVATE ${profiles})
target_link_libraries(api_test varde_simenv)

# components.json becomes a string literal.
file(READ components.json components)
file(CONFIGURE OUTPUT generated/api/components.inc CONTENT "R\"json(@components@)json\"" @ONLY)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS components.json)
target_include_directories(varde_api PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/generated)

# So does each file of the map page, and the map library that it uses.
set(build_web ${PROJECT_SOURCE_DIR}/scripts/build-web)
file(GLOB page_files CONFIGURE_DEPENDS LIST_DIRECTORIES false ${PROJECT_SOURCE_DIR}/web/*)
file(GLOB library_sources ${PROJECT_SOURCE_DIR}/web/library/*.js*)
set(library_files web/ol.js web/ol.css web/licences.txt)
add_custom_command(OUTPUT ${library_files} COMMAND ${build_web} library web DEPENDS ${build_web} ${library_sources})
add_custom_command(OUTPUT generated/api/web_files.inc
  COMMAND ${build_web} embed generated/api/web_files.inc ${page_files} ${library_files}
  DEPENDS ${page_files} ${library_files})
# As sources of the library, these would wait for all that it links, and so would every file above it.
add_custom_target(web_files DEPENDS generated/api/web_files.inc)
add_dependencies(varde_api web_files)
