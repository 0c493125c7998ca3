if(MINITX_BUILD_TESTS)
  find_package(CLI11 REQUIRED)
  minitx_add_module(simulator DEPENDS
    minitx_backup minitx_coordinator minitx_host_journal minitx_links minitx_manager
    minitx_replica minitx_salvage minitx_simulated_env)

  add_executable(minitx_simulator_program main.cc)
  set_target_properties(minitx_simulator_program PROPERTIES OUTPUT_NAME minitx_simulator)
  target_link_libraries(minitx_simulator_program PRIVATE minitx_simulator CLI11::CLI11)
endif()
