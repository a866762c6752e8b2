# The SHA-256 sum of a long password logs in (open)

**Found by** a model testing the fix for padded passwords.

**Showed** `AUTH` took the raw sum of a password of 80 bytes.

**Cause** HMAC replaces a key of over 64 bytes by its sum.

**Tried** Nothing yet. Mixing the length into the salt needs a new form of hash, which 0.4.0 could not check during an upgrade.

**Test** `OpenBugOfPasswords.TheDigestOfALongOneLogsIn` is an expected failure.
