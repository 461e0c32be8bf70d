tidecast_layer(wal USES log LIBS isal)
