# It asks jemalloc how much is allocated, and the sanitizers replace jemalloc.
if(NOT HARBOR_SANITIZE)
  add_executable(directory_bench main.cc compaction_costs.cc directory_costs.cc start_costs.cc)
  target_link_libraries(directory_bench PRIVATE owner rocks world system jemalloc)
endif()
