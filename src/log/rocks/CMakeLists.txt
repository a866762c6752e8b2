harbor_layer(rocks USES blocks state system rocksdb zstd)
