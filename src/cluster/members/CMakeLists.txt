harbor_layer(members USES runtime erasure TEST_USES world)
