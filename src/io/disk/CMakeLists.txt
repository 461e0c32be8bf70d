tidecast_layer(disk USES frame writes wal snapshot LEGACY folders.cpp TEST_PARTS 4)
