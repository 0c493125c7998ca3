find_package(prometheus-cpp REQUIRED)
pkg_check_modules(httplib REQUIRED IMPORTED_TARGET cpp-httplib)
minitx_add_module(monitoring DEPENDS minitx_administration PkgConfig::httplib prometheus-cpp::core)
