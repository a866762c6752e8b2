harbor_layer(members USES runtime cipher TEST_USES world)
