harbor_layer(chaos USES load)
