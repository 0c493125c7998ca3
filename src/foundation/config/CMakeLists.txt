find_package(tomlplusplus REQUIRED)
pkg_check_modules(utf8proc REQUIRED IMPORTED_TARGET GLOBAL libutf8proc)
minitx_add_module(config DEPENDS minitx_base absl::time tomlplusplus::tomlplusplus)
target_link_libraries(minitx_config PRIVATE PkgConfig::utf8proc)
