harbor_layer(resp USES collections rdb members sandbox state system OpenSSL::SSL Boost::boost TEST_USES world)
