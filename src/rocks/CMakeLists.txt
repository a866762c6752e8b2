harbor_layer(rocks USES state rocksdb Threads::Threads TEST_USES system)
