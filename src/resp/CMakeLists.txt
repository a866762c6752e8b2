harbor_layer(resp USES cluster state system OpenSSL::SSL Boost::boost TEST_USES sim)
