# Experiments

The programs that some entries cite, and `after-0.2.0.patch`.

That patch is the work that followed release 0.2.0 and failed its CI, with its journal entries. It applies to 5df8414, but for two moved images. Most of it is for speed, and is not in the product.
Its fixes were carried over one by one, and have their files in [bugs](../bugs/README.md).

The case that failed was `PartialFailure.APeerRemovedMidBatchManyTimesTakesNothingFromAnother`, and its message was not kept. We could not make it fail again: on that work it passed
60 times alone, once with its whole suite, and with 120 other seeds. Valgrind found nothing in it, there or on 5df8414. The patch was recovered from a work tree, so it may differ from what CI ran.
