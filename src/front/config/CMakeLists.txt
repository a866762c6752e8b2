find_package(tomlplusplus REQUIRED)
harbor_layer(config USES members resp system tomlplusplus::tomlplusplus)
