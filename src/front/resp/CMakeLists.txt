harbor_layer(resp USES collections members sandbox state system OpenSSL::SSL Boost::boost TEST_USES world)
