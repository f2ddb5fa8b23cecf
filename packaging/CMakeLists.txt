# Puts the alert rules into the lab, for lab/faults/alert_watch.cc.
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS alerts.yml)
file(READ alerts.yml rules)
file(CONFIGURE OUTPUT ${CMAKE_BINARY_DIR}/alert_rules.inc CONTENT "R\"embedded(@rules@)embedded\"" @ONLY)

# For archive/make.sh.
add_executable(chainwitness-launcher archive/launcher.cc)
target_link_options(chainwitness-launcher PRIVATE -static LINKER:--gc-sections)

# The Debian package. `make package` builds it.
install(TARGETS chainwitness chainwitness-lab DESTINATION bin)
install(FILES chainwitness.service chainwitness@.service DESTINATION /lib/systemd/system)
install(FILES sysusers.conf DESTINATION lib/sysusers.d RENAME chainwitness.conf)
install(FILES alerts.yml fleet.toml DESTINATION share/chainwitness)
install(SCRIPT install_manual.cmake)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "ChainWitness maintainers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "tamper detection for service chains, carried in packet timing")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION "Tells tenants when packets were dropped, altered, injected or sent around a function.")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "systemd | systemd-standalone-sysusers | systemd-sysusers")
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_SOURCE_DIR}/debian/postinst
                                       ${CMAKE_CURRENT_SOURCE_DIR}/debian/prerm)
include(CPack)
