tidecast_layer(log USES base LIBS isal)
