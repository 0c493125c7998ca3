find_package(tomlplusplus REQUIRED)
minitx_add_module(config DEPENDS minitx_base absl::time tomlplusplus::tomlplusplus)
