harbor_layer(cli USES operate status local load)

# Verbs register themselves, so nothing refers to their object files.
add_executable(harbor main.cc)
target_link_libraries(harbor PRIVATE $<LINK_LIBRARY:WHOLE_ARCHIVE,cli>)
if(NOT HARBOR_SANITIZE)
  target_link_libraries(harbor PRIVATE jemalloc)
endif()
