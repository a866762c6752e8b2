harbor_layer(erasure USES base cipher TEST_USES world)
