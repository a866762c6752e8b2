harbor_layer(system USES runtime Boost::headers OpenSSL::SSL Threads::Threads uring)
