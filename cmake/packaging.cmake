# `cmake --install`, and the Debian package that `cpack` builds.
include(GNUInstallDirs)
include(CMakePackageConfigHelpers)

set(generated_directory ${PROJECT_BINARY_DIR}/packaging)
set(cmake_package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/minitx)
set(MINITX_INSTALL_PYTHONDIR lib/python3/dist-packages CACHE STRING "Where the Python package goes")

install(TARGETS minitx_program minitx_bench_program)
install(TARGETS minitx EXPORT minitx INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(DIRECTORY include/minitx TYPE INCLUDE)
install(DIRECTORY python/minitx DESTINATION ${MINITX_INSTALL_PYTHONDIR} PATTERN __pycache__ EXCLUDE)
# The layout of the repository keeps the links between these files valid.
install(DIRECTORY docs TYPE DOC)
install(FILES README.md CHANGELOG.md TYPE DOC)

install(EXPORT minitx FILE minitx-config.cmake NAMESPACE minitx::
  DESTINATION ${cmake_package_directory})
write_basic_package_version_file(${generated_directory}/minitx-config-version.cmake
  COMPATIBILITY SameMajorVersion)
install(FILES ${generated_directory}/minitx-config-version.cmake
  DESTINATION ${cmake_package_directory})

file(RELATIVE_PATH include_directory_from_libdir
  ${CMAKE_INSTALL_FULL_LIBDIR} ${CMAKE_INSTALL_FULL_INCLUDEDIR})
configure_file(packaging/minitx.pc.in ${generated_directory}/minitx.pc @ONLY)
install(FILES ${generated_directory}/minitx.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)

function(install_service file_name unit_description unit_arguments unit_after)
  list(JOIN ARGN "\n" unit_settings)
  set(unit_stop_timeout 2min)
  if(unit_arguments MATCHES "^node ")
    set(unit_stop_timeout infinity)
  endif()
  configure_file(packaging/systemd/service.in ${generated_directory}/${file_name} @ONLY)
  install(FILES ${generated_directory}/${file_name} DESTINATION lib/systemd/system)
endfunction()
# systemd stops units in reverse order, so a primary can still hand over during a shutdown.
install_service(minitx-manager.service "minitx manager" manager " minitx-proxy.service")
install_service(minitx-node@.service "minitx replica of node %i" "node --node %i"
  " minitx-proxy.service minitx-manager.service")
install_service(minitx-exporter.service "minitx Prometheus exporter"
  "exporter $MINITX_EXPORTER_OPTIONS" "")
install_service(minitx-proxy.service "minitx proxy for all connections of this machine"
  "proxy $MINITX_PROXY_OPTIONS" "" Nice=-10)
install(FILES packaging/systemd/minitx.target DESTINATION lib/systemd/system)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "minitx maintainers")
set(CPACK_PACKAGE_DESCRIPTION "The server and its tools, and the C, C++ and Python clients.")
set(CPACK_PACKAGE_DIRECTORY ${PROJECT_BINARY_DIR})
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION database)
set(CPACK_DEBIAN_PACKAGE_DEPENDS passwd)
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "etcd-server, fuse3, prometheus, python3")
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA
  ${PROJECT_SOURCE_DIR}/packaging/postinst ${PROJECT_SOURCE_DIR}/packaging/prerm
  ${PROJECT_SOURCE_DIR}/packaging/postrm)
include(CPack)
