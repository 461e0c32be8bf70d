tidecast_layer(log USES base)
