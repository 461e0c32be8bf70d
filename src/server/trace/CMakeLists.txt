tidecast_layer(trace USES base)
