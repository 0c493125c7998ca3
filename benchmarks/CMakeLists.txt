find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)

function(minitx_add_benchmark name)
  add_executable(${name} ${ARGN})
  target_include_directories(${name} PRIVATE ${CMAKE_CURRENT_SOURCE_DIR})
  target_link_libraries(${name} PRIVATE minitx_runtime CLI11::CLI11 nlohmann_json::nlohmann_json)
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/benchmarks)
endfunction()

minitx_add_benchmark(echo_probe
  echo_probe/client.cc echo_probe/main.cc echo_probe/server.cc echo_probe/stream.cc)
minitx_add_benchmark(floor_probe floor_probe/client.cc floor_probe/host_log.cc floor_probe/link.cc
  floor_probe/main.cc floor_probe/relay.cc floor_probe/server.cc)
target_link_libraries(floor_probe PRIVATE minitx_bench)
minitx_add_benchmark(packet_delay replication/packet_delay.cc)
minitx_add_benchmark(sync_cost sync_cost.cc)
minitx_add_benchmark(tls_cost tls_cost.cc)
minitx_add_benchmark(storage_benchmark storage_benchmark.cc)
target_link_libraries(storage_benchmark PRIVATE minitx_storage)
minitx_add_benchmark(request_cost request_cost/main.cc request_cost/workload.cc)
target_link_libraries(request_cost PRIVATE minitx_coordinator minitx_node minitx_storage)

set(test_directory ${PROJECT_SOURCE_DIR}/tests)
foreach(name simulated_commit_cost simulated_contention simulated_rollback)
  minitx_add_benchmark(${name} ${name}.cc ${test_directory}/unit/replica/test_cluster.cc
    ${test_directory}/unit/replica/test_proxy.cc)
  target_include_directories(${name} PRIVATE ${test_directory})
  target_link_libraries(${name} PRIVATE
    minitx_bench minitx_host_journal minitx_links minitx_manager minitx_replica
    minitx_simulated_env GTest::gtest)
endforeach()
target_sources(simulated_contention PRIVATE ${test_directory}/unit/replica/contention_load.cc)

# These link only libminitx.so, as an application does.
add_executable(heavy_client interfaces/heavy_client.cc)
add_executable(time_interfaces interfaces/time_interfaces.cc)
add_executable(time_pools interfaces/time_pools.cc)
target_link_libraries(heavy_client PRIVATE minitx fmt::fmt)
target_link_libraries(time_interfaces PRIVATE minitx fmt::fmt)
target_link_libraries(time_pools PRIVATE minitx fmt::fmt)
set_target_properties(heavy_client time_interfaces time_pools
  PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/benchmarks)
