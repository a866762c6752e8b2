harbor_layer(stream USES blocks members erasure TEST_USES world)
