add_executable(streams_bench main.cc noisy_hosts.cc)
target_link_libraries(streams_bench PRIVATE simulator)
