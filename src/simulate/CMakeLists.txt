harbor_layer(simulate USES node sim)
add_executable(harbor_sim main.cc)
target_link_libraries(harbor_sim PRIVATE simulate)
add_test(NAME simulated_seeds COMMAND harbor_sim --seed 1 --count 1000 --jobs 2)
