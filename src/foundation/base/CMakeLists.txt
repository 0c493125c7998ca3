minitx_add_module(base DEPENDS
  absl::any_invocable absl::btree absl::cleanup absl::flat_hash_map absl::flat_hash_set
  absl::function_ref absl::inlined_vector absl::node_hash_map absl::strings
  fmt::fmt spdlog::spdlog PkgConfig::xxhash Threads::Threads)
