harbor_layer(node USES mirror TEST_USES world)
