find_package(nlohmann_json REQUIRED)
minitx_add_module(salvage
  DEPENDS minitx_backup minitx_manager minitx_replica nlohmann_json::nlohmann_json
  TEST_DEPENDS minitx_simulated_env)
