find_package(nlohmann_json REQUIRED)
minitx_add_module(bench DEPENDS minitx_client minitx_fs nlohmann_json::nlohmann_json)
