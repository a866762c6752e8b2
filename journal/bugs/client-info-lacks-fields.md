# redis-py could not read CLIENT INFO

**Found by** a model testing the clients.

**Showed** `client_info()` raised `KeyError`.

**Cause** The reply lacked ten numbers that Redis gives.

**Fix** It has them.

**Test** `test_redis_py_reads_client_info`.

**Wrong guesses** None.

**Cost** None.
