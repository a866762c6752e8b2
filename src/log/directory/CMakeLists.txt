harbor_layer(directory USES format repair TEST_USES owner world)
