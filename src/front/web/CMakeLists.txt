harbor_layer(web USES status resp system prometheus-cpp-core TEST_USES world)

# Builds the dashboard's files into the binary, as raw strings.
file(GLOB files CONFIGURE_DEPENDS dashboard/*)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${files})
foreach(file ${files})
  cmake_path(GET file FILENAME name)
  file(READ ${file} text)
  string(APPEND DASHBOARD_FILES "{\"${name}\", R\"dashboard(${text})dashboard\"},\n")
endforeach()
configure_file(dashboard.cc.in dashboard.cc @ONLY)
target_sources(web PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/dashboard.cc)
