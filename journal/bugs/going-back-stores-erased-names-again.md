# A log that went back stored erased names under the new key

**Found by** a model that followed the manual's erasure beside changes of role, and then decrypted the site's files with the new key alone.

**Showed** Both sites had the deletes, and then DR went off. The primary ran `keys rewrite`, `keys rotate` and `keys rewrite`. DR was promoted, and the primary rejoined it.
Key 1 could then be retired, but key 2 opened 67 and 68 of 103 erased markers, in two runs. They were names of keys, fields and members, in tables, a manifest and a log's stripe. If DR came back as a standby instead, it opened none.
On a standby whose primary was off, the same three commands and `promote --consistent` left 68.

**Cause** A rewrite ends with a checkpoint, but the earlier ones stay until every peer has passed it, or on a standby until all logs have. The rewrite succeeded either way.
A log that then goes back takes the tables from before the deletes, and applies the deletes again. It flushes and compacts those with the key in use, and stores the stripe that it cuts with that key too.

**Fix** The invariant is that no log can go back to before a rewrite that succeeded. The command notes each log's end once the tables are rewritten, and takes checkpoints until every log's oldest one is later.
After 30 s it fails, and names the sites that the log mirrors with. The data is rewritten even then, and `keys rotate` waits for no peer. Logs already described their oldest checkpoint, so no format changed, and no node's code.
A flag that asks for an erasure was not chosen: whoever forgot it would have the bug. A rotation loses little, since the checkpoint that stays would keep the old key from being retired anyway.

**Left** With several peers the error names them all, and `status` shows which is behind. A change of role while the command itself runs was not tried. No simulation or model covers the check.

**Test** `test_a_rejoin_stores_no_erased_name_under_the_new_key` had found 3.6 MB of new tables. It now needs the first rewrite to fail while the link is cut, repeats it as the manual says, and cuts the link again for the rest. Its limit on new tables is the same.
`test_a_standbys_rewrite_fails_while_a_promotion_could_undo_it` covers a standby. Both failed before the fix, since the rewrite succeeded. The files were not decrypted again.
