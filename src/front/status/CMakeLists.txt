harbor_layer(status USES erasure members TEST_USES world)
