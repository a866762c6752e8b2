harbor_layer(state USES runtime OpenSSL::Crypto)
