add_executable(rpc_bench EXCLUDE_FROM_ALL main.cc)
target_link_libraries(rpc_bench PRIVATE system fakes GTest::gtest jemalloc)
