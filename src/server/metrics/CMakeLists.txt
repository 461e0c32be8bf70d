tidecast_layer(metrics USES base config resp)
