varde_library(bulk varde_api varde_client varde_map zstd)

# The converter's source becomes a zip archive, and that the bytes of an array. It is packed as one piece to
# keep it small, since it is run from a file in memory, to which a limit on the size of files applies too.
set(converter ${CMAKE_CURRENT_SOURCE_DIR}/converter)
set(archive ${CMAKE_CURRENT_BINARY_DIR}/converter.zip)
file(GLOB_RECURSE modules CONFIGURE_DEPENDS RELATIVE ${converter} ${converter}/*.py)
execute_process(COMMAND ${CMAKE_COMMAND} -E tar cJf ${CMAKE_CURRENT_BINARY_DIR}/converter.txz --mtime=2020-01-01 ${modules}
                WORKING_DIRECTORY ${converter} COMMAND_ERROR_IS_FATAL ANY)
configure_file(launcher.py __main__.py COPYONLY)
execute_process(COMMAND ${CMAKE_COMMAND} -E tar cf ${archive} --format=zip --mtime=2020-01-01 __main__.py converter.txz
                WORKING_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR} COMMAND_ERROR_IS_FATAL ANY)
file(READ ${archive} bytes HEX)
string(REGEX REPLACE ".." "0x\\0," bytes ${bytes})
file(CONFIGURE OUTPUT generated/bulk/converter.inc CONTENT "@bytes@" @ONLY)
list(TRANSFORM modules PREPEND converter/)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${modules})
target_include_directories(varde_bulk PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/generated)
