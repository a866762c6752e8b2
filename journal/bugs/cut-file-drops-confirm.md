# A cluster's file that was cut short turned confirming off

**Found by** a model reading the code that follows users' changes.

**Showed** `user add` appends an entry whose last lines were `confirm` and `follow`. A copy that ended just before those was a valid file, whose user got its replies without waiting for DR.

**Cause** The entry's optional keys came after all of its required ones.

**Fix** The required hash is now written last, so every cut either drops the whole user or makes the file invalid. `user set` writes an older entry again in the new order.

**Test** `Config.AFileThatIsCutShortChangesNoUser` tries every length.

**Cost** None.
