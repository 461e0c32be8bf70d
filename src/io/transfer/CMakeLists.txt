tidecast_layer(transfer USES base frame log table snapshot disk LIBS spdlog::spdlog_header_only)
