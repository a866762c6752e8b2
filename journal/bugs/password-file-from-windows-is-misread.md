# A password file that was saved on Windows was misread

**Found by** a model testing the files that operators save.

**Showed** `harbor user add` took a byte order mark for part of the password, so the password as typed was refused. `harbor bench` took a carriage return for part of it, though `user add` did not.

**Cause** Each had its own reader.

**Fix** They share one, which drops both. A second tester found that UTF-16 passed silently, so a line with a zero byte is refused.

**Test** `test_a_password_file_may_be_saved_on_windows`, whose two cases failed before, and `test_a_password_file_in_utf_16_is_refused`.

**Wrong guesses** None. A cluster's file and a peer's certificate, saved in 40 other ways, were read rightly or refused with the cause.

**Cost** A password cannot begin with U+FEFF, or hold a zero byte.
