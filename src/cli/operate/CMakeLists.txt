harbor_layer(operate USES node state TEST_USES etcd)
