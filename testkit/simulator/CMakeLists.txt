harbor_layer(simulator USES backup load operate resp world)
add_executable(harbor_sim main.cc)
target_link_libraries(harbor_sim PRIVATE simulator)
if(NOT HARBOR_SANITIZE)
  target_link_libraries(harbor_sim PRIVATE jemalloc)
endif()
add_test(NAME simulated_seeds COMMAND harbor_sim --seed 1 --count 1000 --jobs 8)
# By its cost it starts first.
set_tests_properties(simulated_seeds PROPERTIES PROCESSORS 8 COST 1000)
