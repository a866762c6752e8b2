harbor_layer(resp USES cluster sandbox state system OpenSSL::SSL Boost::boost TEST_USES sim)
