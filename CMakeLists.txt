cmake_minimum_required(VERSION 3.25)
project(minitx VERSION 0.6.0 LANGUAGES C CXX
  DESCRIPTION "Distributed memory store with minitransactions")

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
set(CMAKE_LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "Build type" FORCE)
endif()

option(MINITX_BUILD_TESTS "Build the tests and the simulator" ON)
option(MINITX_BUILD_FUZZERS "Build tests/fuzz, with clang and AddressSanitizer" OFF)
set(MINITX_SANITIZERS "" CACHE STRING "Value of -fsanitize=, such as address,undefined")

# GCC 12 reports -Wrestrict falsely inside std::string.
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -Wno-restrict -g1 -fno-semantic-interposition)
if(MINITX_SANITIZERS)
  add_compile_options(-fsanitize=${MINITX_SANITIZERS} -fno-sanitize-recover=all -fno-omit-frame-pointer)
  add_link_options(-fsanitize=${MINITX_SANITIZERS})
  # clang 14 cannot compile a coroutine with this check.
  add_compile_options($<$<CXX_COMPILER_ID:Clang>:-fno-sanitize=function>)
endif()

find_package(absl REQUIRED)
find_package(fmt REQUIRED)
find_package(spdlog REQUIRED)
find_package(Threads REQUIRED)
find_package(PkgConfig REQUIRED)
pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET libxxhash)
if(MINITX_BUILD_TESTS)
  find_package(GTest REQUIRED)
  enable_testing()
endif()

include(cmake/modules.cmake)
file(GLOB module_lists CONFIGURE_DEPENDS src/*/*/CMakeLists.txt)
foreach(module_list IN LISTS module_lists)
  cmake_path(GET module_list PARENT_PATH module_directory)
  add_subdirectory(${module_directory})
endforeach()

if(MINITX_BUILD_TESTS)
  add_subdirectory(benchmarks)
  add_subdirectory(examples)
endif()

# What users install: everything but the tests and the simulator.
add_custom_target(product DEPENDS minitx_program minitx_bench_program minitx)

if(MINITX_BUILD_TESTS)
  add_subdirectory(tests/promises)
endif()
if(MINITX_BUILD_FUZZERS)
  add_subdirectory(tests/fuzz)
endif()
include(cmake/packaging.cmake)
