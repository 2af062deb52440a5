varde_library(bulk varde_api varde_client varde_map zstd)

# The converter and the Python client become a zip archive, and that the bytes of an array. It is one piece to
# keep it small, since it is run from a file in memory, to which a limit on the size of files applies too.
set(converter ${CMAKE_CURRENT_SOURCE_DIR}/converter)
set(packed ${CMAKE_CURRENT_BINARY_DIR}/packed)
file(GLOB own CONFIGURE_DEPENDS ${converter}/varde_converter/*.py)
file(GLOB client CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/clients/python/varde/*.py)
file(REMOVE_RECURSE ${packed})
file(COPY ${converter}/__main__.py DESTINATION ${packed})
file(COPY ${own} DESTINATION ${packed}/varde_converter)
file(COPY ${client} DESTINATION ${packed}/varde)
file(WRITE ${packed}/varde/__init__.py "")  # So that a run compiles only the client's modules that it uses.
file(GLOB_RECURSE modules RELATIVE ${packed} ${packed}/*.py)
execute_process(COMMAND ${CMAKE_COMMAND} -E tar cJf ${CMAKE_CURRENT_BINARY_DIR}/converter.txz --mtime=2020-01-01 ${modules}
                WORKING_DIRECTORY ${packed} COMMAND_ERROR_IS_FATAL ANY)
configure_file(launcher.py __main__.py COPYONLY)
# A zip archive records when its files were made. It is named by its contents, or each would give a new program.
file(SHA1 ${CMAKE_CURRENT_BINARY_DIR}/converter.txz modules_hash)
file(SHA1 ${CMAKE_CURRENT_BINARY_DIR}/__main__.py launcher_hash)
set(archive ${CMAKE_CURRENT_BINARY_DIR}/${modules_hash}-${launcher_hash}.zip)
if(NOT EXISTS ${archive})
  execute_process(COMMAND ${CMAKE_COMMAND} -E tar cf ${archive} --format=zip --mtime=2020-01-01 __main__.py converter.txz
                  WORKING_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR} COMMAND_ERROR_IS_FATAL ANY)
endif()
file(READ ${archive} bytes HEX)
string(REGEX REPLACE ".." "0x\\0," bytes ${bytes})
file(CONFIGURE OUTPUT generated/bulk/converter.inc CONTENT "@bytes@" @ONLY)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${converter}/__main__.py ${own} ${client})
target_include_directories(varde_bulk PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/generated)
