harbor_layer(sim USES members fakes)
