tidecast_layer(partner USES base site config client LIBS ${TIDECAST_SPDLOG})
