# Clients with an old password locked out everyone else

**Found by** a model testing everyday operations.

**Showed** After `harbor user set`, 300 pooled connections kept trying the old password, each with a timeout of 2 s. Neither the new password nor `admin` got in during 30 s.

**Cause** All slow hashes take turns, at about 30 ms each, and the same wrong password was hashed each time. A client reached the head of the line just as it gave up, and a right password was remembered only if its client was still there.

**Fix** The last 1,024 refusals are remembered by a quick hash, and the outcome is recorded by the task that hashes, which outlives the client. The HTTP port shares that code. Both logins now take 0.8 s beside those connections.

**Test** `AuthenticatorTest.AWrongPasswordThatIsTriedAgainWaitsForNoHash` and `AProofOutlivesAClientThatGaveUp`. Both failed before.

**Wrong guesses** None.

**Cost** None. Each new guess still costs a slow hash, so a flood of different passwords still delays a user whom the node has not yet seen.
