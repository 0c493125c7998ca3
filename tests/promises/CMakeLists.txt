pkg_check_modules(fuse3 REQUIRED IMPORTED_TARGET fuse3)
add_executable(fault_disk fault_disk/disk.cc fault_disk/main.cc)
target_link_libraries(fault_disk PRIVATE PkgConfig::fuse3 Threads::Threads)

add_library(fault_clock MODULE fault_clock.cc)
target_link_libraries(fault_clock PRIVATE ${CMAKE_DL_LIBS})

set_target_properties(fault_disk fault_clock PROPERTIES
  RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests
  LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
