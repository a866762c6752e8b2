harbor_layer(format USES state stream zstd TEST_USES owner world)
