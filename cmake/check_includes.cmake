# Fails if a file of a module includes a header of a module that it does not depend on.
# Usage: cmake -DMODULE_DIRECTORY=src/<layer>/<name> -DVISIBLE_MODULES=<name>;...
#          -P check_includes.cmake
cmake_minimum_required(VERSION 3.25)

file(GLOB hidden_modules ${MODULE_DIRECTORY}/../../*/*/CMakeLists.txt)
list(TRANSFORM hidden_modules REPLACE "^.*/([^/]+)/CMakeLists.txt$" "\\1")
list(REMOVE_ITEM hidden_modules ${VISIBLE_MODULES})

file(GLOB_RECURSE files ${MODULE_DIRECTORY}/*.cc ${MODULE_DIRECTORY}/*.h)
foreach(file IN LISTS files)
  file(STRINGS ${file} include_lines REGEX "^#include ")
  foreach(line IN LISTS include_lines)
    string(REGEX REPLACE "^#include [\"<]([^/]+)/.*" "\\1" module "${line}")
    if(module IN_LIST hidden_modules)
      message(SEND_ERROR "${file}: ${line}: minitx_${module} is neither a direct nor an "
        "indirect dependency in ${MODULE_DIRECTORY}/CMakeLists.txt")
    endif()
  endforeach()
endforeach()
