harbor_layer(landing USES owner)
