minitx_add_module(fs_bench DEPENDS minitx_bench minitx_fs minitx_fs_journal)
if(TARGET fs_bench_test)
  target_sources(fs_bench_test PRIVATE ${PROJECT_SOURCE_DIR}/tests/unit/fs/memory_cluster.cc)
endif()
