add_executable(format_samples samples.cc)
target_link_libraries(format_samples PRIVATE node system fakes)
