# A password with zero bytes added logged in

**Found by** a model testing rights and limits.

**Showed** `AUTH` and the HTTP port took the right password followed by NULs.

**Cause** HMAC pads a short key with zeros, so both have one hash.

**Fix** A password that ends in NUL matches nothing.

**Test** `AuthenticatorTest.APasswordWithZerosAddedIsWrong`.

**Cost** None.
