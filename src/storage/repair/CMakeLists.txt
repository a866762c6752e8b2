harbor_layer(repair USES stream TEST_USES world)
