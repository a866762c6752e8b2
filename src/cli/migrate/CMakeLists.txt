harbor_layer(migrate USES operate load status system rocksdb)
