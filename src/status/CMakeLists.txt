harbor_layer(status USES cluster TEST_USES sim)
