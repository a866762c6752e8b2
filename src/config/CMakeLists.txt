find_package(tomlplusplus REQUIRED)
harbor_layer(config USES cluster resp system tomlplusplus::tomlplusplus)
