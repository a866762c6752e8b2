harbor_layer(takeover USES commit TEST_USES world)
