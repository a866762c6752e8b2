harbor_layer(cluster USES runtime TEST_USES sim)
