# What `make install` and `make package` put where.
include(CMakePackageConfigHelpers)

install(TARGETS tidemark tidemark-bench)
install(TARGETS tidemark_library EXPORT TidemarkTargets FILE_SET HEADERS)
install(EXPORT TidemarkTargets NAMESPACE Tidemark:: FILE TidemarkConfig.cmake DESTINATION lib/cmake/Tidemark)
# As the library's name does, since a minor release may change its interface.
write_basic_package_version_file(TidemarkConfigVersion.cmake COMPATIBILITY SameMinorVersion)
install(FILES ${PROJECT_BINARY_DIR}/TidemarkConfigVersion.cmake DESTINATION lib/cmake/Tidemark)

# Laid out as in the source, so that the manual's links work.
install(DIRECTORY docs examples DESTINATION share/doc/tidemark
  PATTERN node_modules EXCLUDE PATTERN __pycache__ EXCLUDE)
install(FILES README.md CHANGELOG.md DESTINATION share/doc/tidemark)
install(CODE "set(program \"$<TARGET_FILE:tidemark>\")")
install(SCRIPT ${CMAKE_CURRENT_LIST_DIR}/install_manual.cmake)
install(FILES packaging/primary.toml packaging/follower.toml packaging/followers.toml packaging/archive.toml
  DESTINATION share/tidemark)
install(FILES packaging/sysusers.conf DESTINATION lib/sysusers.d RENAME tidemark.conf)
install(FILES packaging/modules-load.conf DESTINATION lib/modules-load.d RENAME tidemark.conf)
install(FILES packaging/tmpfiles.conf DESTINATION lib/tmpfiles.d RENAME tidemark.conf)
# The units name the program's path, which is known only when installing.
install(CODE "
  set(prefix \${CMAKE_INSTALL_PREFIX})
  foreach(role primary follower followers archive)
    set(unit \"${PROJECT_BINARY_DIR}/tidemark-\${role}.service\")
    configure_file(\"${PROJECT_SOURCE_DIR}/packaging/tidemark.service.in\" \${unit} @ONLY)
    file(INSTALL \${unit} DESTINATION \${prefix}/lib/systemd/system)
  endforeach()")
# Only the package writes to /etc, because only it can keep an operator's edits.
install(FILES packaging/primary.toml packaging/follower.toml packaging/followers.toml packaging/archive.toml
  DESTINATION /etc/tidemark COMPONENT configuration EXCLUDE_FROM_ALL)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_NAME tidemark)
set(CPACK_PACKAGE_CONTACT "The Tidemark project")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "durable page store with read-only followers")
set(CPACK_PACKAGE_DESCRIPTION "One primary keeps many followers in step by snapshots and page deltas.")
set(CPACK_SET_DESTDIR ON)
set(CPACK_INSTALL_PREFIX /usr)
set(CPACK_STRIP_FILES ON)
set(CPACK_INSTALL_CMAKE_PROJECTS "${PROJECT_BINARY_DIR};Tidemark;ALL;/" "${PROJECT_BINARY_DIR};Tidemark;configuration;/")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION database)
set(CPACK_DEBIAN_PACKAGE_DEPENDS passwd)
# What the manual's commands and the examples use.
set(CPACK_DEBIAN_PACKAGE_SUGGESTS
  "redis-tools, python3-redis, python3-psycopg2, sqlite3, nodejs, npm, curl, openssl, rsync, rclone, \
prometheus, cmake, g++")
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
file(GLOB CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${PROJECT_SOURCE_DIR}/packaging/debian/*)
include(CPack)
