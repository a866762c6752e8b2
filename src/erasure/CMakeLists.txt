harbor_layer(erasure USES base)
