# The SHA-256 sum of a long password logged in

**Found by** a model testing the fix for padded passwords.

**Showed** `AUTH` took the raw sum of a password of 80 bytes.

**Cause** HMAC replaces a key of over 64 bytes by its sum.

**Fix** The salt of a password of over 64 bytes ends with a mark, and no shorter password matches such a hash. To 0.4.0 it is a salt like any other, so both releases check the same file.

A hash that an earlier release made has no mark. We first argued that it must accept the sum, since those 32 bytes could be the password. A model that reviewed this pointed out that the manual asks for text, which a sum almost never is.
So 32 bytes that are not text now match only a salt with a second mark. Text is UTF-8, or has at most four bytes that are not printable ASCII.

**Test** `Passwords.TheDigestOfALongOneIsWrong`, `...IsWrongForTheHashOfAnEarlierRelease` and `Passwords.OneThatLooksLikeADigestCanBeSet`. Each failed before.

**Cost** A marked salt has 96 random bits, and shows the password's kind. An earlier password of exactly 32 bytes that is not text must be set again.

**What is left** For about 2 earlier long passwords in 100 million, the sum is text. It then has the very hash of a password that the manual allows, so it must log in.
