harbor_layer(takeover USES commit)
