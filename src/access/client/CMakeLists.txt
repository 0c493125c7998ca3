minitx_add_module(client DEPENDS minitx_config minitx_coordinator minitx_proxy)

# libminitx.so: the client and the file-system library, with only the public API exported.
add_library(minitx SHARED $<TARGET_OBJECTS:minitx_client> $<TARGET_OBJECTS:minitx_fs>)
target_link_libraries(minitx PRIVATE minitx_client minitx_fs)
target_include_directories(minitx INTERFACE $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
target_compile_features(minitx INTERFACE cxx_std_20)
# For applications that await file-system tasks; see src/filesystem/fs/CMakeLists.txt.
target_compile_options(minitx INTERFACE $<$<CXX_COMPILER_ID:GNU>:-fno-tree-slp-vectorize>)
target_link_options(minitx PRIVATE
  LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map LINKER:--as-needed)
set_target_properties(minitx PROPERTIES
  LINK_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/exports.map
  VERSION ${PROJECT_VERSION}
  # A minor release may change the layout of public types.
  SOVERSION ${PROJECT_VERSION_MAJOR}.${PROJECT_VERSION_MINOR})

if(MINITX_BUILD_TESTS)
  # Needs a cluster, so tests/integration/test_client_api.py runs it.
  file(GLOB api_test_sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/tests/integration/client_api/*.cc)
  add_executable(client_api_test ${api_test_sources})
  target_link_libraries(client_api_test PRIVATE minitx GTest::gmock GTest::gtest_main)
  set_target_properties(client_api_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)

  # tests/integration/test_client_scenarios.py runs each of its tests in a process of its own.
  file(GLOB scenario_sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/tests/integration/client_scenarios/*.cc)
  add_executable(client_scenario_test ${scenario_sources})
  target_link_libraries(client_scenario_test PRIVATE minitx GTest::gmock GTest::gtest_main)
  set_target_properties(client_scenario_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
endif()
