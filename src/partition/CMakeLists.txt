harbor_layer(partition USES repair state stream zstd TEST_USES sim)
