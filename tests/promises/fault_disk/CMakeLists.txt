pkg_check_modules(fuse3 REQUIRED IMPORTED_TARGET fuse3)
add_executable(fault_disk disk.cc main.cc)
target_link_libraries(fault_disk PRIVATE PkgConfig::fuse3 Threads::Threads)
set_target_properties(fault_disk PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
