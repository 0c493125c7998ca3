# One libFuzzer program for each *_fuzzer.cc. Needs clang; scripts/fuzz builds and runs them.

# Edge coverage of the fuzzed modules. Unlike -fsanitize=fuzzer-no-link it traces no comparisons, so
# the unit tests can share the build tree without running slower.
set(coverage_option -fsanitize-coverage=inline-8bit-counters,pc-table)
foreach(module backup control coordinator host_journal links manager node protocol replica runtime storage transport)
  target_compile_options(minitx_${module} PRIVATE ${coverage_option})
endforeach()

add_library(fuzz_support STATIC
  check_trap.cc edit_script.cc fuzzed_cluster.cc message_editor.cc
  ../unit/node/scripted_cluster.cc ../unit/replica/test_cluster.cc ../unit/replica/test_proxy.cc)
target_include_directories(fuzz_support PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(fuzz_support PUBLIC
  minitx_backup minitx_coordinator minitx_host_journal minitx_links minitx_manager minitx_replica
  minitx_runtime minitx_simulated_env
  GTest::gtest)
target_sources(fuzz_support INTERFACE $<TARGET_OBJECTS:constant_checksum>)
target_link_options(fuzz_support INTERFACE
  -fsanitize=fuzzer LINKER:--wrap=abort LINKER:--wrap=XXH3_64bits_withSeed)
add_library(constant_checksum OBJECT constant_checksum.cc)

add_custom_target(fuzzers)
file(GLOB fuzzer_sources CONFIGURE_DEPENDS *_fuzzer.cc)
foreach(source IN LISTS fuzzer_sources)
  cmake_path(GET source STEM name)
  add_executable(${name} ${source})
  target_compile_options(${name} PRIVATE ${coverage_option})
  target_link_libraries(${name} PRIVATE fuzz_support)
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/fuzzers)
  add_dependencies(fuzzers ${name})
endforeach()
