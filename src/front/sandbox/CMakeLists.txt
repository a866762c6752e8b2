# Lua's C++ build raises errors as exceptions, so they unwind our frames properly.
harbor_layer(sandbox USES base lua5.1-bitop lua5.1-cjson lua5.1-c++)
