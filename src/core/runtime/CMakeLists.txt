harbor_layer(runtime USES base)
