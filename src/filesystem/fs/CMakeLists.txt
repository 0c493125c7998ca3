minitx_add_module(fs DEPENDS minitx_base minitx_runtime)
# The SLP vectorizer of g++ 12.2 miscompiles some loops in coroutines: it packs two values into a
# vector register before it has loaded them. See journal/filesystem-coroutines.md.
target_compile_options(minitx_fs PUBLIC $<$<CXX_COMPILER_ID:GNU>:-fno-tree-slp-vectorize>)
