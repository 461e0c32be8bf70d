tidecast_layer(snapshot USES base table log writes wal LIBS isal LEGACY snapshots.cpp TEST_PARTS 4)
