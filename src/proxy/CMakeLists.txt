minitx_add_module(proxy DEPENDS minitx_runtime)
