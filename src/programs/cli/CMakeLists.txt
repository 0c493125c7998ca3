find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)
minitx_add_module(cli DEPENDS
  CLI11::CLI11
  minitx_backup
  minitx_client
  minitx_fs_journal
  minitx_monitoring
  minitx_mount
  minitx_salvage
  minitx_server
  nlohmann_json::nlohmann_json
)

add_executable(minitx_program main.cc)
set_target_properties(minitx_program PROPERTIES OUTPUT_NAME minitx)
target_compile_definitions(minitx_program PRIVATE MINITX_VERSION="${PROJECT_VERSION}")
# As shared libraries, these take an eighth of a `minitx read`; see journal/commands-and-mount.md.
# libminitx.so cannot use Debian's archives, which are not compiled with -fPIC.
set(abseil_archives base city hash int128 low_level_hash raw_hash_set raw_logging_internal
  spinlock_wait strings strings_internal throw_delegate time time_zone civil_time)
list(TRANSFORM abseil_archives REPLACE ".+" "-l:libabsl_\\0.a")
target_link_libraries(minitx_program PRIVATE
  -Wl,--whole-archive ${abseil_archives} -Wl,--no-whole-archive minitx_cli)
