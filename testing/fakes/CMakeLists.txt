harbor_layer(fakes USES state)
# Only what links this can include from testing/.
target_include_directories(fakes PUBLIC ${PROJECT_SOURCE_DIR})
