# One client's unread replies took a small node past its memory

**Found by** a model testing the clients.

**Showed** A client pipelined 200 reads of 1 MiB, and read the replies 3 s later. A node of 128 MiB peaked at 144.

**Cause** One connection may overdraw the clients' buffer. Only its limit on unread replies stopped it, which was 64 MiB on any node.

**Fix** Under 208 MiB of memory, that limit is half of what is beyond 80 MiB, or an eighth of all if that is more.

**Test** `test_unread_replies_stay_within_a_small_memory`. It failed before.

**Wrong guesses** A limit of `buffer_size` left a peak of 123 MiB, too near to trust. An eighth of any memory under 256 MiB failed pipelines that had fitted,
as a tester showed, and `test_a_small_node_holds_a_long_pipeline_that_fits_its_memory` now does.

**Cost** On such a node, a client that reads nothing until it has sent a whole pipeline is closed after `stall_timeout` if the replies pass the lower limit.
