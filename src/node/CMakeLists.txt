harbor_layer(node USES mirror collections TEST_USES world)
