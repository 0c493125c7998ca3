find_package(OpenSSL 3 REQUIRED)
pkg_check_modules(liburing REQUIRED IMPORTED_TARGET GLOBAL liburing)
minitx_add_module(runtime DEPENDS minitx_config minitx_transport OpenSSL::SSL PkgConfig::liburing
  TEST_DEPENDS minitx_storage)
