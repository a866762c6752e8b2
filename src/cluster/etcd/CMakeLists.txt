harbor_layer(etcd USES system members)
