harbor_layer(commit USES directory TEST_USES owner world)
