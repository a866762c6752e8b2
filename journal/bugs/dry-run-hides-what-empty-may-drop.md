# The dry run of `accept-loss --empty` did not say which logs it might empty

**Found by** a model that read the code, and then provoked in the simulator.

**Showed** A log waited for a lost stream, and had lost its tables too. The dry run spoke only of its last writes, but `--yes` would have emptied it.

**Cause** A log looks at its tables only once its end is settled, so the command cannot know. It said nothing of that, nor of a waiting log's history.

**Fix** With `--empty`, it says of each such log that all of it may go. Without that option, no log is emptied.

**Test** `LostStream.MayHideThatALogNeedsEmptyingAndTheDryRunSaysSo`. It was not run before the fix, since no simulated test could reach the text.
