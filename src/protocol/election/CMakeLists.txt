tidecast_layer(election USES log)
