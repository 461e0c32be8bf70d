tidecast_layer(transfer USES base frame log table snapshot disk LIBS ${TIDECAST_SPDLOG})
