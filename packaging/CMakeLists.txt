# What the .deb holds besides the C and C++ libraries, whose rules are in clients/cpp.
install(TARGETS tidecast tidecast-testing RUNTIME DESTINATION bin)
install(TARGETS lab-machine LIBRARY DESTINATION lib/tidecast)
install(FILES tidecast.service tidecast.slice tidecast-archive.service run-tidecast.mount DESTINATION lib/systemd/system)
install(FILES 60-tidecast.rules DESTINATION lib/udev/rules.d)
install(FILES node.toml xdp.conf alerts.yml dashboard.json ${PROJECT_SOURCE_DIR}/tools/wireshark/tidecast.lua
  DESTINATION share/tidecast)

install(DIRECTORY ${PROJECT_SOURCE_DIR}/clients/python/tidecast DESTINATION lib/python3/dist-packages
  PATTERN __pycache__ EXCLUDE)
install(TARGETS tidecast_python LIBRARY DESTINATION lib/python3/dist-packages/tidecast)

file(GLOB java_sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/clients/java/tidecast/*.java)
add_custom_command(OUTPUT tidecast.jar DEPENDS ${java_sources} jar-manifest.txt
  COMMAND rm -rf classes
  COMMAND javac -encoding UTF-8 --release 17 -cp /usr/share/java/jna.jar -d classes ${java_sources}
  COMMAND jar --create --file tidecast.jar --manifest ${CMAKE_CURRENT_SOURCE_DIR}/jar-manifest.txt -C classes .)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/tidecast.jar DESTINATION share/java)
add_custom_target(libraries DEPENDS tidecast_c tidecast_python tidecast.jar)

# The manual and what it links to keep the checkout's layout, so that the links work.
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS manual.txt)
file(STRINGS manual.txt manual)
foreach(part IN LISTS manual)
  cmake_path(GET part PARENT_PATH parent)
  if(IS_DIRECTORY ${PROJECT_SOURCE_DIR}/${part})
    install(DIRECTORY ${PROJECT_SOURCE_DIR}/${part} DESTINATION share/doc/tidecast/${parent})
  else()
    install(FILES ${PROJECT_SOURCE_DIR}/${part} DESTINATION share/doc/tidecast/${parent})
  endif()
endforeach()

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "The Tidecast project")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "replicated key-value store whose replicas are right or refuse")
set(CPACK_PACKAGE_DESCRIPTION
  "The server and its tools, and the libraries for C++, C, Java and Python. It needs an x86-64-v3 processor.")
set(CPACK_INSTALL_DEFAULT_DIRECTORY_PERMISSIONS
  OWNER_READ OWNER_WRITE OWNER_EXECUTE GROUP_READ GROUP_EXECUTE WORLD_READ WORLD_EXECUTE)
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION database)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "adduser, e2fsprogs, iproute2")
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "libjna-java, libssl-dev, openssl, python3, redis-tools")
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_SOURCE_DIR}/postinst ${CMAKE_CURRENT_SOURCE_DIR}/prerm)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
include(CPack)
