find_package(nlohmann_json REQUIRED)
pkg_check_modules(httplib REQUIRED IMPORTED_TARGET cpp-httplib)
minitx_add_module(etcd
  DEPENDS minitx_manager minitx_runtime nlohmann_json::nlohmann_json PkgConfig::httplib)
