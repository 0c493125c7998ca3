find_package(OpenSSL 3 REQUIRED)
minitx_add_module(protocol DEPENDS minitx_config minitx_env OpenSSL::Crypto TEST_DEPENDS minitx_simulated_env)
