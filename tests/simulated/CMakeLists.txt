# One program for each group of promises. Each runs as several shards, so that all cores are used.
set(shards 4)
file(GLOB groups LIST_DIRECTORIES true RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} CONFIGURE_DEPENDS *)
list(REMOVE_ITEM groups CMakeLists.txt)
foreach(group ${groups})
  file(GLOB sources CONFIGURE_DEPENDS ${group}/*.cc)
  add_executable(sim_${group}_test ${sources})
  target_link_libraries(sim_${group}_test PRIVATE simulator GTest::gtest_main)
  foreach(shard RANGE 1 ${shards})
    math(EXPR index "${shard} - 1")
    add_test(NAME sim_${group}_${shard} COMMAND sim_${group}_test)
    set_tests_properties(sim_${group}_${shard} PROPERTIES
      ENVIRONMENT "GTEST_TOTAL_SHARDS=${shards};GTEST_SHARD_INDEX=${index}")
    # Small writes go to landing streams, which would leave faults in a log's own extents untried.
    if(group MATCHES "availability|durability|identity|mirroring|repair|restores")
      add_test(NAME sim_${group}_in_own_stripes_${shard} COMMAND sim_${group}_test)
      set_tests_properties(sim_${group}_in_own_stripes_${shard} PROPERTIES ENVIRONMENT
        "GTEST_TOTAL_SHARDS=${shards};GTEST_SHARD_INDEX=${index};HARBOR_SIM_LANDING_BYTES=0")
    endif()
  endforeach()
endforeach()
add_test(NAME sim_rejoin_in_own_stripes COMMAND sim_roles_test --gtest_filter=*Rejoin*)
set_tests_properties(sim_rejoin_in_own_stripes PROPERTIES ENVIRONMENT HARBOR_SIM_LANDING_BYTES=0)
