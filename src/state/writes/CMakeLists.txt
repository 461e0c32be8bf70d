tidecast_layer(writes USES log table)
