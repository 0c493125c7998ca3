minitx_add_module(env DEPENDS minitx_base)
