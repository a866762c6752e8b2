harbor_layer(sim USES runtime)
