harbor_layer(etcd USES system cluster)
add_executable(etcd_bench EXCLUDE_FROM_ALL etcd_bench_main.cc)
target_link_libraries(etcd_bench PRIVATE etcd GTest::gtest jemalloc)
