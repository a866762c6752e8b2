# A standby whose last user was removed asked for no password

**Found by** a model that tested shared users. It needs a standby on loopback with no user in its file.

**Cause** That a login stays required was only in each port's memory. After a restart, no users meant no password.

**Fix** A node asks for a password if its cluster has recorded any user, even a removed one. It already kept those records on its disk.

**Test** `test_a_standby_whose_last_user_was_removed_stays_shut_after_a_restart`.
