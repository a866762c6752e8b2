harbor_layer(system USES runtime Boost::headers OpenSSL::SSL Threads::Threads)
add_executable(rpc_bench EXCLUDE_FROM_ALL rpc_bench_main.cc)
target_link_libraries(rpc_bench PRIVATE system GTest::gtest jemalloc)
