tidecast_layer(wal USES log)
