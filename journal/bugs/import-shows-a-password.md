# An import could show the source's password

**Found by** a model that tested the import.

**Showed** A source without `AUTH` repeated the password in its error, which the command printed, as `harbor bench` did. A mistaken `--from HOST:PORT,password=X` went into the audit trail as it was.

**Cause** Both passed on text that might hold a password.

**Fix** The error of a failed login ends before the repeated arguments, and the trail hides every setting that follows an address. At first it hid only `,password=`, and so stored `,Password=` and `;pwd=`.

**Test** `test_tls_and_passwords_on_both_sides`, which failed before, and `AuditedRun.LeavesOutLoginsAndQueries`.
