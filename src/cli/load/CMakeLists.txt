harbor_layer(load USES base OpenSSL::SSL Threads::Threads)
