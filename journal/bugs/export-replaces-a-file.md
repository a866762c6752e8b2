# `export` replaced a file that appeared while it ran

**Found by** a model testing imports and exports.

**Showed** A Redis saved its `dump.rdb` during an export to that name. The export exited 0, and Redis's file was gone.

**Cause** The name was checked only at the start, and the last step was a plain `rename`.

**Fix** The export creates the name exclusively, and then renames onto that. If it cannot, it keeps its file and says where. `RENAME_NOREPLACE` is missing on NFS, and `link` on FAT and some shares.

**Test** `FileWriter.KeepsBothFilesIfItsNameIsTakenMeanwhile`.

**Cost** A crash between the two calls leaves an empty file beside the whole one.
