harbor_layer(world USES members fakes)
