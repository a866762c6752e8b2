harbor_layer(sim USES cluster)
