harbor_layer(mirror USES landing TEST_USES world)
