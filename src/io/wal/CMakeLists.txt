tidecast_layer(wal USES log LEGACY batches.cpp)
