find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)
minitx_add_module(cli DEPENDS
  CLI11::CLI11
  minitx_backup
  minitx_bench
  minitx_client
  minitx_fs_bench
  minitx_monitoring
  minitx_mount
  minitx_server
  nlohmann_json::nlohmann_json
)

add_executable(minitx_program main.cc)
set_target_properties(minitx_program PROPERTIES OUTPUT_NAME minitx)
target_compile_definitions(minitx_program PRIVATE MINITX_VERSION="${PROJECT_VERSION}")
target_link_libraries(minitx_program PRIVATE minitx_cli)
