harbor_layer(mirror USES owner TEST_USES world)
