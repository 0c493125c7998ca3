# minitx_add_module(<name> [DEPENDS <target>...] [TEST_DEPENDS <target>...])
#
# Builds every .cc file under src/<name>/, except main.cc, into the static library minitx_<name>,
# and every .cc file under tests/unit/<name>/ into the GoogleTest program <name>_test.
function(minitx_add_module name)
  cmake_parse_arguments(PARSE_ARGV 1 module "" "" "DEPENDS;TEST_DEPENDS")
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
  add_library(minitx_${name} STATIC ${sources})
  target_include_directories(minitx_${name} PUBLIC ${PROJECT_SOURCE_DIR}/include ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(minitx_${name} PUBLIC ${module_DEPENDS})

  file(GLOB test_sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/tests/unit/${name}/*.cc)
  if(MINITX_BUILD_TESTS AND test_sources)
    add_executable(${name}_test ${test_sources})
    target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
    target_link_libraries(${name}_test PRIVATE minitx_${name} ${module_TEST_DEPENDS} GTest::gmock GTest::gtest_main)
    set_target_properties(${name}_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
    add_test(NAME ${name} COMMAND ${name}_test)
  endif()
endfunction()
