find_package(PkgConfig REQUIRED)
pkg_check_modules(systemd REQUIRED IMPORTED_TARGET GLOBAL libsystemd)
tidecast_layer(node USES replication link transfer disk trace config feed resp metrics partner LIBS PkgConfig::systemd ${TIDECAST_SPDLOG})
