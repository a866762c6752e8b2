# `accept-loss --empty` erases a log after saying that it keeps every key

**Found by** a model testing the operator's tools.

**Showed** Two logs had lost tables. One advised `accept-loss --empty`. Its preview said of the other that every key could be built again, and with
`--yes` it emptied both.

**Cause** The preview printed each log's own problem whatever the flags, and `--empty` went to every log that had lost anything.

**Fix** Without `--log`, only the logs that need it are emptied, and the others go on from what is left. With `--log`, the preview says if that loses
keys needlessly.

**Test** `tests/processes/test_accept_loss.py`.

**Wrong guesses** None.

**Cost** A log's status gains a field on the wire. To empty a log that does not need it, name it with `--log`.
