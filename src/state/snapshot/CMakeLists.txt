tidecast_layer(snapshot USES base table log writes wal LIBS isal TEST_PARTS 4)
