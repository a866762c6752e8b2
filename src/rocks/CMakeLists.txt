harbor_layer(rocks USES state system rocksdb)
