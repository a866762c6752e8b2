harbor_layer(resp USES members sandbox state system OpenSSL::SSL Boost::boost TEST_USES world)
