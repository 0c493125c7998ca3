minitx_add_module(transport DEPENDS minitx_env)
