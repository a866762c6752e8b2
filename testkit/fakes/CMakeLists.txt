harbor_layer(fakes USES state)
# Only what links this can include from testkit/.
target_include_directories(fakes PUBLIC ${PROJECT_SOURCE_DIR})
