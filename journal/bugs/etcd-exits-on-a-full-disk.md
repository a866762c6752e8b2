# etcd exited as soon as another program filled its disk

**Found by** a model attacking [the reserve's file](disks-too-full-for-any-merge.md).

**Showed** Three nodes and etcd shared a file system, which another program kept full for 7 s. etcd ended with `failed to commit tx`, and the site stopped.
It seemed that the new reserve had made this worse, so both releases were run six times, side by side. On 0.4.0 etcd ended in four runs, within 4 s. In the other two it lived, but no delete was taken in 55 s. With the new reserve it ended in all six, after 3 to 10 s.

**Cause** etcd allocates its log ahead, but its database takes each new page as it is written. Any commit may need one, and etcd exits if that fails.

**Tried** Two changes to the nodes' reserve were meant to leave room for etcd. No such rule can help, since the other program takes whatever is left free.

**Fix** The process that renews the member's seal also keeps 8 to 16 MiB allocated beyond the end of the database. etcd then lived in three runs of three, and every delete was taken.

An etcd that had ended came back with its data in all ten runs, once there was room. But its systemd unit did not restart it after exit code 2, which stood for a mistake in the cluster's file. A Go program gives that code when it panics, too. The unit now restarts it after any failure. That was found by reading, and was not run under systemd.

**Cost** Each member takes up to 16 MiB more. One with a mistake in its file says so every two seconds.

**Left** On a disk that stays full, etcd still exits once it has used that room, or needs a new file for its log or a snapshot. File systems that copy on write may not keep the room.

**Test** `test_etcd_outlasts_a_full_disk_and_returns_with_its_data_if_it_does_not`.
