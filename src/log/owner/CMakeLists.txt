harbor_layer(owner USES execute)
