tidecast_layer(excerpts USES base layouts table groups snapshot)
