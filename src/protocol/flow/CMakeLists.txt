tidecast_layer(flow USES freshness)
