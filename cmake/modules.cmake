# minitx_add_module(<name> [DEPENDS <target>...] [TEST_DEPENDS <target>...])
#
# Builds every .cc file under src/<layer>/<name>/, except main.cc, into the static library
# minitx_<name>, and every .cc file under tests/unit/<name>/ into the GoogleTest program <name>_test.
# Headers are included as "<name>/<file>.h", without the layer.
# The build fails if the module includes a header of one that DEPENDS does not reach.
function(minitx_add_module name)
  cmake_parse_arguments(PARSE_ARGV 1 module "" "" "DEPENDS;TEST_DEPENDS")
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
  add_library(minitx_${name} STATIC ${sources})
  cmake_path(GET CMAKE_CURRENT_SOURCE_DIR PARENT_PATH layer_directory)
  target_include_directories(minitx_${name} PUBLIC ${PROJECT_SOURCE_DIR}/include ${layer_directory})
  target_link_libraries(minitx_${name} PUBLIC ${module_DEPENDS})
  minitx_check_includes(${name} ${module_DEPENDS})

  file(GLOB test_sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/tests/unit/${name}/*.cc)
  if(MINITX_BUILD_TESTS AND test_sources)
    add_executable(${name}_test ${test_sources})
    target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
    target_link_libraries(${name}_test PRIVATE minitx_${name} ${module_TEST_DEPENDS} GTest::gmock GTest::gtest_main)
    set_target_properties(${name}_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
    add_test(NAME ${name} COMMAND ${name}_test)
  endif()
endfunction()

# minitx_check_includes(<name> <dependency>...)
#
# The target property VISIBLE_MODULES lists the module and all that it depends on. It is a generator
# expression, because the dependencies may be defined later. CMake rejects a cycle in it.
function(minitx_check_includes name)
  set(modules ${ARGN})
  list(FILTER modules INCLUDE REGEX "^minitx_")
  list(TRANSFORM modules REPLACE ".+" "$<TARGET_GENEX_EVAL:\\0,$<TARGET_PROPERTY:\\0,VISIBLE_MODULES>>")
  set(visible_modules "$<REMOVE_DUPLICATES:${name};${modules}>")
  set_property(TARGET minitx_${name} PROPERTY VISIBLE_MODULES "${visible_modules}")
  add_custom_command(TARGET minitx_${name} PRE_LINK VERBATIM
    COMMAND ${CMAKE_COMMAND} -DMODULE_DIRECTORY=${CMAKE_CURRENT_SOURCE_DIR}
      "-DVISIBLE_MODULES=${visible_modules}" -P ${PROJECT_SOURCE_DIR}/cmake/check_includes.cmake)
endfunction()
