# Renewing long strings filled roomy disks, and then stopped reads

**Found by** a model that loaded the system as its users would.

**Showed** `EXPIRE` of 3,000 strings of 100 kB, again and again, filled disks that were an eighth full in 30 s. A `GET` then waited 16 to 30 s.

**Cause** All back-pressure counted the bytes of entries. Such an entry has twenty, and its flush writes the whole string.

**Fix** A patch counts as its string. See [charging work](../charging-work.md).

**Test** `test_renewing_long_strings_leaves_room_to_compact` and `PatchRoom.*`.
