tidecast_layer(repair USES base)
