harbor_layer(blocks USES erasure runtime TEST_USES world)
