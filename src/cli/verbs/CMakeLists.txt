harbor_layer(verbs USES backup operate status local chaos migrate collections)

# Verbs register themselves, so nothing refers to their object files.
add_library(harbor_main OBJECT main.cc)
target_link_libraries(harbor_main PUBLIC $<LINK_LIBRARY:WHOLE_ARCHIVE,verbs>)
if(NOT HARBOR_SANITIZE)
  target_link_libraries(harbor_main PUBLIC jemalloc)
endif()
add_executable(harbor)
target_link_libraries(harbor PRIVATE harbor_main)
