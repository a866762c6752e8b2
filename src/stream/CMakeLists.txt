harbor_layer(stream USES blocks cluster erasure TEST_USES sim)
