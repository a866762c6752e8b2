# An export from a standby with a lagging log was no one moment

**Found by** a model that tested the export. No release had it.

**Showed** Three keys in three logs were all set to 1 and then to 2, while one log lagged by seconds. The file had 2, 0 and 2, and the command exited with 0.

**Cause** When the logs reach no common present within 3 s, the search yields each log's own end, which is what a drill of a promotion wants. The export took that, and only warned.

**Fix** The export fails, and gives the `--at` of the last moment that all logs have.

**Test** `test_a_standby_without_a_present_moment_names_its_last`, which failed before.
