# Programs that use only the public headers and libminitx.so.
add_executable(bank_transfer bank_transfer.cc)
add_executable(counter counter.c)
foreach(example IN ITEMS bank_transfer counter)
  target_link_libraries(${example} PRIVATE minitx Threads::Threads)
  set_target_properties(${example} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/examples)
endforeach()
