minitx_add_module(storage DEPENDS minitx_config minitx_env TEST_DEPENDS minitx_runtime minitx_simulated_env)
# Otherwise a prefetch for writing compiles to one for reading. Older x86-64 CPUs ignore it.
target_compile_options(minitx_storage PRIVATE $<$<STREQUAL:${CMAKE_SYSTEM_PROCESSOR},x86_64>:-mprfchw>)
