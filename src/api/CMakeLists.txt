varde_library(api varde_db varde_catalog varde_feature)
target_link_libraries(api_test varde_simenv)

# components.json becomes a string literal.
file(READ components.json components)
file(CONFIGURE OUTPUT generated/api/components.inc CONTENT "R\"json(@components@)json\"" @ONLY)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS components.json)
target_include_directories(varde_api PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/generated)

# So does each file of the map page.
file(GLOB web_paths CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/web/*)
foreach(path ${web_paths})
  cmake_path(GET path FILENAME name)
  file(READ ${path} text)
  string(APPEND web_files "{\"${name}\", R\"web(${text})web\"},\n")
endforeach()
file(CONFIGURE OUTPUT generated/api/web_files.inc CONTENT "@web_files@" @ONLY)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${web_paths})
