tidecast_layer(groups USES base table TEST_PARTS 4)
