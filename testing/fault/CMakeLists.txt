tidecast_layer(fault USES base frame table)
