tidecast_layer(sim USES replication snapshot fault)
