harbor_layer(collections USES state xxhash)
