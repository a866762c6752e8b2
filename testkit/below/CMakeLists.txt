# Harbor with a lower ceiling. Its own BuildCeiling keeps the linker from taking that of core/base.
add_executable(harbor_below ceiling.cc)
target_link_libraries(harbor_below PRIVATE harbor_main)
