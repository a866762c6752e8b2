# Each file is a libFuzzer program for `make fuzz`.
add_custom_target(fuzzers)
file(GLOB sources CONFIGURE_DEPENDS *.cc)
foreach(source ${sources})
  cmake_path(GET source STEM fuzzer)
  add_executable(${fuzzer} EXCLUDE_FROM_ALL ${source})
  target_link_libraries(${fuzzer} PRIVATE mirror resp world -fsanitize=fuzzer)
  add_dependencies(fuzzers ${fuzzer})
endforeach()
