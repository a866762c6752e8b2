# A node that was exiting used freed memory

**Found by** a model running the tests of real processes under AddressSanitizer.

**Showed** Two nodes read freed memory as they exited, which no test noticed. A third process leaked 904 bytes of OpenSSL's.

**Cause** The command's loop was a static object, and its destructor runs on until work on other threads has ended. By then `exit` had destroyed
the thread's local data, such as the table of stage times, and the statics that were made after the loop. The pool's threads were also detached,
so they could still be freeing their local data during or after OpenSSL's cleanup. We take that to be the leak's cause; its report had only two frames.

**Fix** `RunVerb` ends the loop before `main` returns, and a pool joins its threads.

**Test** `RunVerb.LeavesNoWorkForWhenStaticDataIsGone` and `ThreadPool.OutlivesItsThreadsLocalData`.

**Wrong guesses** None.

**Cost** None.
