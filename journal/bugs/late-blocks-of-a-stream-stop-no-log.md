# A disk that knows more of a stream stops no log (open)

**Found by** a model that read the code of commits through streams. 0.3.0 stopped the log.

**Showed** etcd is lost, and every disk but one goes back to a backup. That one is off during `recover`, and a log opens without the writes that were only in its stream.
When the disk returns, the stream stops and `status` says that `recover` missed some writes. The log goes on serving without them.

**Cause** The later blocks are the stream's, and a log forgets which streams it collected from once its takeover has ended the grant.

**Fix** None yet. Putting every log in doubt is not safe: a log that is in doubt no longer looks for a witness of its own, so `recover` could not turn it to its true history. A log could remember those streams instead.

**Test** `LateStreamBlocks.StopTheLogsThatOpenedWithoutThem`, which is expected to fail.
