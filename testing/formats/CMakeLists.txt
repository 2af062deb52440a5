varde_library(formats varde_cli varde_simenv)
varde_program(varde-formats main.cc)
# Every object file of `varde` may enrol types, whether or not anything here calls it.
set(shipped api base bulk catalog cli client coordinator host map replication runtime shard store)
list(TRANSFORM shipped PREPEND varde_)
target_link_libraries(varde-formats varde_formats)
foreach(library ${shipped})
  target_link_libraries(varde-formats $<TARGET_OBJECTS:${library}>)
endforeach()

add_test(NAME formats COMMAND ${PROJECT_SOURCE_DIR}/scripts/formats check --lister $<TARGET_FILE:varde-formats>)
add_dependencies(short_tests varde-formats)
