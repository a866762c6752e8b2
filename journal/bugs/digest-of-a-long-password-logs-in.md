# The SHA-256 sum of a long password logged in

**Found by** a model testing the fix for padded passwords.

**Showed** `AUTH` took the raw sum of a password of 80 bytes.

**Cause** HMAC replaces a key of over 64 bytes by its sum.

**Fix** The salt of a password of over 64 bytes ends with a mark, and no shorter password matches such a hash. To 0.4.0 it is a salt like any other, so both releases check the same file.

**Test** `Passwords.TheDigestOfALongOneIsWrong`, which was an expected failure.

**Cost** Such a salt has 96 random bits, and shows that the password is long.

**What is left** A hash that an earlier release made keeps the flaw until the password is set again. It is the very hash that the 32 bytes of the sum would have as a password, and a password's file may hold such bytes.
So a rule that refused the sum would lock that user out. `OpenBugOfPasswords.TheDigestOfALongOneMatchesTheHashOfAnEarlierRelease` is expected to fail.
