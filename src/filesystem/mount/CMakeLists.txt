pkg_check_modules(fuse3 REQUIRED IMPORTED_TARGET GLOBAL fuse3)
minitx_add_module(mount DEPENDS minitx_client minitx_fs PkgConfig::fuse3)
target_compile_definitions(minitx_mount PRIVATE FUSE_USE_VERSION=35)
