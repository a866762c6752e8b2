harbor_layer(local USES server)
