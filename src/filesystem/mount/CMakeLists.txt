pkg_check_modules(fuse3 REQUIRED IMPORTED_TARGET GLOBAL fuse3)
minitx_add_module(mount DEPENDS minitx_client minitx_config minitx_fs PkgConfig::fuse3
  PkgConfig::liburing)
target_compile_definitions(minitx_mount PRIVATE FUSE_USE_VERSION=35)
if(TARGET mount_test)
  target_sources(mount_test PRIVATE ${PROJECT_SOURCE_DIR}/tests/unit/fs/memory_cluster.cc)
endif()
