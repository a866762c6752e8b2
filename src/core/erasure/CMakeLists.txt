harbor_layer(erasure USES base TEST_USES world)
