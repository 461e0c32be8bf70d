tidecast_layer(freshness USES base)
