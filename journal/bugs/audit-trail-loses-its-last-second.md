# A rebuilt etcd lacked the audit trail's last second

**Found by** a model testing the runbooks.

**Showed** etcd was lost just after a command. After `recover` its change stood, but the trail had no word of it.

**Cause** A keeper that saw a change slept for a second before it read and saved the trail.

**Fix** A keeper saves what its watch delivers at once, and goes on watching. Only the reads of the whole trail are paced.

**Test** `AuditTrailTest.KeepsTheLastSecondBeforeEtcdIsLost`.

**Cost** A keeper writes its file for each event. An event is still lost if etcd goes before its watch has delivered it.
