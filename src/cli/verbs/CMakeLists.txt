harbor_layer(verbs USES operate status local chaos collections)

# Verbs register themselves, so nothing refers to their object files.
add_executable(harbor main.cc)
target_link_libraries(harbor PRIVATE $<LINK_LIBRARY:WHOLE_ARCHIVE,verbs>)
if(NOT HARBOR_SANITIZE)
  target_link_libraries(harbor PRIVATE jemalloc)
endif()
