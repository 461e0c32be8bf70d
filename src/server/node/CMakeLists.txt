tidecast_layer(node USES replication link transfer disk trace config resp metrics LIBS spdlog::spdlog_header_only)
