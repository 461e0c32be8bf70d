tidecast_layer(health USES base)
