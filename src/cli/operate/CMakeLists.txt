harbor_layer(operate USES node state)
