# Two threads of the link shaper peeked into one byte

**Found by** a model running `harbor up --witness` under ThreadSanitizer, with `ignore_noninstrumented_modules=0`. See [the runs](../sanitizers-0.5.0.md).

**Showed** One report from the link's process in each such run. Nothing reads the byte, so it did no harm, and no node runs this code.

**Cause** `LinkFlow::AwaitSender` peeked into a static byte. That was sound while the shaper had one thread, and the witness's links brought a second.

**Fix** The byte is local to its thread.

**Test** None in the suite, which has no build with this sanitizer. By hand, such a pair under 3 s of `harbor bench` gave the report before the fix, and none after it.

**Wrong guesses** None.

**Cost** None.
