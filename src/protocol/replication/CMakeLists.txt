tidecast_layer(replication USES frame writes repair freshness flow election health)
