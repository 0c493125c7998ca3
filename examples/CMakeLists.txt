# Programs that use only the public headers and libminitx.so.
add_executable(bank_transfer bank_transfer.cc)
add_executable(counter counter.c)
add_executable(external_files external_files.cc)
foreach(example IN ITEMS bank_transfer counter external_files)
  target_link_libraries(${example} PRIVATE minitx Threads::Threads)
  set_target_properties(${example} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/examples)
endforeach()
