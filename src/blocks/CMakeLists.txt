harbor_layer(blocks USES erasure runtime)
