harbor_layer(members USES runtime TEST_USES world)
