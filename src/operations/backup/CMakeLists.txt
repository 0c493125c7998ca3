find_package(nlohmann_json REQUIRED)
minitx_add_module(backup
  DEPENDS minitx_administration minitx_node minitx_replica minitx_storage
    nlohmann_json::nlohmann_json)
