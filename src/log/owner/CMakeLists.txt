harbor_layer(owner USES repair state stream zstd TEST_USES sim)
