harbor_layer(execute USES takeover TEST_USES owner world)
