# A blocking pop took an element after its client had closed

**Found by** two models, one testing commands and one checking a record of requests.

**Showed** A worker closed its connection while its `BLPOP` was in line behind a busy log, or was held for a log that was opening. A later push was acknowledged, and its element went to nobody.

**Cause** Only a command that slept between two tries was given up at a close. A try that was queued, and a first try, ran whatever had become of the client, even after the session was destroyed.

**Fix** The job asks, just before it runs a blocking command, whether the client is still there (`Presence`). That looks at the socket itself, so it sees a close behind unread input and needs no turn of the connection. A flag that the connection sets would have missed those.

**Test** `BlockingTest.ATryThatIsInLineWhenItsClientHangsUpTakesNothing`, `ATryThatOutlivesItsSessionTakesNothing` and `APopThatIsHeldForItsLogWhenItsClientHangsUpTakesNothing`.

**Cost** One `poll` for each try. A client that closes only its sending side right behind a blocking pop now gets no element, even if one is there.
