# `verify` aborts on a prefix that is not text

**Found by** a model testing the operator's tools.

**Showed** With a filter whose prefix was not UTF-8, the command died of an uncaught exception.

**Cause** It put the prefix's bytes into JSON, whose writer throws on them.

**Fix** Such bytes are shown as replacement characters, as in `peer list`.

**Test** `test_verify_takes_a_prefix_that_is_not_text`, which failed before.

**Wrong guesses** None.

**Cost** None.
