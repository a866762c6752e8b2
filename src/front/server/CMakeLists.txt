harbor_layer(server USES config etcd node rocks web)
