harbor_layer(cipher USES base)
