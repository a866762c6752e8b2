harbor_layer(resp USES runtime OpenSSL::SSL Boost::boost)
