add_executable(time_interfaces time_interfaces.cc)
target_link_libraries(time_interfaces PRIVATE minitx fmt::fmt)
set_target_properties(time_interfaces PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/benchmarks)
