harbor_layer(runtime USES base TEST_USES world)
