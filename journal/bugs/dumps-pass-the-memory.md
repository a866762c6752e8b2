# `DUMP`s took a node far past its memory

**Found by** a model testing commands.

**Showed** 64 clients dumped one list, and a node of 256 MiB grew to 1,730 MiB.

**Cause** Each dump was built in a private string, and asked the clients' budget only when it was whole.

**Fix** It asks before it copies each element. Asking after each part was not enough for one element of 15 MB, as a model then showed.

**Test** `CollectionsTest.ADumpAsksForRoomAsItGrows`.

**Cost** None.
