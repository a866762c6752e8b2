harbor_layer(base USES fmt::fmt spdlog::spdlog isal OpenSSL::Crypto)
