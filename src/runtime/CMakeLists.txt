find_package(OpenSSL 3 REQUIRED)
minitx_add_module(runtime DEPENDS minitx_config minitx_env OpenSSL::SSL)
