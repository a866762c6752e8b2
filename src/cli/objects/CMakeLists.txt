find_package(CURL 7.88 REQUIRED)
harbor_layer(objects USES config CURL::libcurl)
