# A passing error of the source ended an import that followed it

**Found by** a model that tested 0.4.0.

**Showed** A long script made `SELECT` fail with `BUSY`, and the import exited. At `maxclients` it blamed a healthy key.

**Cause** Every error to a greeting was a refusal, and "max number of clients" was not among the errors that pass.

**Fix** `Reply::MayPass` is the one list, and greetings and the slot map use it too. The import also polls with `SUBSCRIBE`, since a server that cannot save its data refuses `PING`.

**Test** `test_following_outlasts_a_source_that_is_busy_or_has_too_many_clients`.

**Cost** None.
