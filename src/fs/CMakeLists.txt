minitx_add_module(fs DEPENDS minitx_base minitx_runtime
  TEST_DEPENDS minitx_coordinator minitx_manager minitx_replica minitx_simulated_env)
if(TARGET fs_test)
  target_sources(fs_test PRIVATE ${PROJECT_SOURCE_DIR}/tests/unit/replica/test_cluster.cc)
endif()
# The SLP vectorizer of g++ 12.2 miscompiles some loops in coroutines: it packs two values into a
# vector register before it has loaded them. See journal/filesystem-coroutines.md.
target_compile_options(minitx_fs PUBLIC $<$<CXX_COMPILER_ID:GNU>:-fno-tree-slp-vectorize>)
