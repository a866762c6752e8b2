# Temporary, until the node and web layers land.
if(NOT EXISTS ${PROJECT_SOURCE_DIR}/src/node/CMakeLists.txt OR NOT EXISTS ${PROJECT_SOURCE_DIR}/src/web/CMakeLists.txt)
  harbor_layer(server USES config etcd rocks)
  target_link_options(server INTERFACE LINKER:--warn-unresolved-symbols)
  return()
endif()
harbor_layer(server USES config etcd node rocks web)
