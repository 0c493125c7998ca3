minitx_add_module(replica DEPENDS minitx_control minitx_node minitx_storage
  TEST_DEPENDS minitx_backup minitx_coordinator minitx_links
    minitx_manager minitx_salvage minitx_simulated_env)
