harbor_layer(status USES members TEST_USES world)
