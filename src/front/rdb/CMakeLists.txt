harbor_layer(rdb USES collections)
