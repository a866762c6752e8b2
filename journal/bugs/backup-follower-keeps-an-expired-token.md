# A backup's follower kept an expired token

**Found by** a model that read the code.

**Showed** `backup run --follow` read its keys once. After a session token expired, it failed until it was restarted.

**Cause** The store's client had only the file's first contents.

**Fix** When the store answers 400, 401 or 403, any command reads the file again, and repeats the request if the keys have changed. A file that is half written, or names another endpoint, is ignored.

**Test** `test_a_command_goes_on_with_a_token_that_was_renewed_meanwhile`, which failed before.

**Cost** One read of the file for each refusal.
