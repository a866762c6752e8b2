add_executable(etcd_bench EXCLUDE_FROM_ALL main.cc)
target_link_libraries(etcd_bench PRIVATE etcd fakes GTest::gtest jemalloc)
