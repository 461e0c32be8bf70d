tidecast_layer(sim USES replication snapshot disk link fault)
