if(MINITX_BUILD_TESTS)
  minitx_add_module(simulated_env DEPENDS minitx_env)
endif()
