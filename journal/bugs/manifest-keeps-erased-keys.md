# A log's manifest kept the names of erased keys

**Found by** reading. The manual warned of it, but a key's name may be a card number.

**Cause** There were two. RocksDB's manifest is a list of edits, each with the first and last key of the tables that it adds. It starts a new one only past 256 KiB, so the keys of replaced tables stayed.
And the manifest is a small file inside the directory, as are the old ones that checkpoints and history keep. Each new directory carried all those along to the newest data key. Cleaning only the present manifest would have left that.

**Fix** A rewrite ends by storing the manifest without the fields that add or remove a table that is gone. And a small file has a key of its own, as a table has. It keeps that key while it grows, and counts as a use of it.

| Other ways to a clean manifest | Why not |
| --- | --- |
| Have RocksDB start one | We found no call for that in 7.8, and the limit is fixed at opening. |
| Set the limit to 0 | Every change would then cost the whole list of tables. |
| Open the engine again | Clients would wait, and reads under way would fail. |

**Cost** Harbor now parses RocksDB's edits. A tag that it does not know fails the rewrite. In an encrypted cluster the directory's compression can no longer shorten a manifest's first copy; that was not measured.

**Test** `Purging.LeavesNoDeletedKeyInTheManifest` and `Encryption.TheManifestsOfHistoryKeepTheKeyOfTheirTables` fail without their parts of the fix. `EveryManifestThatIsStoredBesideOtherWorkOpens` and `test_a_manifest_that_grows_across_changes_of_key_is_read_again` check that the new manifests open.
