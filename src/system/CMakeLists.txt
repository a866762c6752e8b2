harbor_layer(system USES runtime Boost::headers OpenSSL::SSL Threads::Threads)
add_executable(rpc_bench EXCLUDE_FROM_ALL rpc_bench_main.cc)
target_link_libraries(rpc_bench PRIVATE system GTest::gtest jemalloc)

# It exists for x86-64 only.
find_library(IPSEC_MB IPSec_MB)
if(IPSEC_MB)
  target_link_libraries(system PRIVATE ${IPSEC_MB})
  set_source_files_properties(fast_cipher.cc PROPERTIES COMPILE_DEFINITIONS HARBOR_HAS_IPSEC_MB)
endif()
