harbor_layer(simulate USES node sim)
add_executable(harbor_sim main.cc)
target_link_libraries(harbor_sim PRIVATE simulate)
