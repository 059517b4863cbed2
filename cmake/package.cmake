# The Debian package: all that `cmake --install` gives, and the units. `./run package` makes it.
set(for_services COMPONENT services EXCLUDE_FROM_ALL)
install(DIRECTORY deploy/ DESTINATION /lib/systemd/system ${for_services}
  FILES_MATCHING PATTERN "*.service" PATTERN debian EXCLUDE)
install(FILES deploy/60-farlist-vmclock.rules DESTINATION /lib/udev/rules.d ${for_services})
install(FILES deploy/needrestart-farlist.conf DESTINATION /etc/needrestart/conf.d ${for_services})
install(FILES README.md CHANGELOG.md DESTINATION share/doc/farlist ${for_services})
install(DIRECTORY deploy docs workloads DESTINATION share/doc/farlist ${for_services} PATTERN debian EXCLUDE)
install(CODE [[set(MANUAL "$ENV{DESTDIR}${CMAKE_INSTALL_PREFIX}/share/doc/farlist")]]
  SCRIPT cmake/manual.cmake ${for_services})

set(CPACK_GENERATOR DEB)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_COMPONENTS_GROUPING ALL_COMPONENTS_IN_ONE)
set(CPACK_STRIP_FILES ON)
# Whatever the umask.
set(CPACK_INSTALL_DEFAULT_DIRECTORY_PERMISSIONS
  OWNER_READ OWNER_WRITE OWNER_EXECUTE GROUP_READ GROUP_EXECUTE WORLD_READ WORLD_EXECUTE)
set(CPACK_PACKAGE_CONTACT "The farlist project")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Sorted linked lists in the memories of many machines")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION "The program, its systemd units, and the library for C and C++.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION database)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS adduser)
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS libexpected-dev)
set(CPACK_DEBIAN_PACKAGE_SUGGESTS etcd-server)
file(GLOB CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${PROJECT_SOURCE_DIR}/deploy/debian/*)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
include(CPack)
