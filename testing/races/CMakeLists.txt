# Real threads under ThreadSanitizer. Only the code that they share is compiled again with it.
if(NOT VARDE_SANITIZE)
  file(GLOB cells CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/store/cells/*.cc)
  add_executable(races views.cc ${cells} ${PROJECT_SOURCE_DIR}/src/map/feature/dictionary.cc)
  target_compile_options(races PRIVATE -fsanitize=thread -O1)
  target_link_options(races PRIVATE -fsanitize=thread)
  target_link_libraries(races varde_store varde_simenv GTest::gmock_main)
  add_test(NAME races COMMAND races)
endif()
