harbor_layer(execute USES takeover TEST_USES collections owner world)
