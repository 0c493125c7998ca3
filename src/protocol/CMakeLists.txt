minitx_add_module(protocol DEPENDS minitx_env)
