# `XGROUP SETID` woke no reader

**Found by** a model testing commands.

**Showed** Blocked readers slept for up to 5 s beside messages that their group had been set back to.

**Cause** Only a stream's header, its messages and a group's deletion woke its waiters.

**Fix** A change of a group wakes one of its readers, unless the group is known to have read the last message. Each reader that is answered wakes the next, as before.

**Test** `BlockingTest.SettingAGroupBackWakesItsReaders`.

**Cost** An acknowledgement can cause one needless try, until the line of waiters has seen a message.
