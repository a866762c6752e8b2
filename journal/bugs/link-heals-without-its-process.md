# `link --heal` said nothing of a link that was not running

**Found by** running the manual's commands.

**Showed** With the link's process dead, `harbor link --heal` described a working link, and the standby stayed behind.

**Cause** The verb changes a file that the process maps, and never looked for the process.

**Fix** It warns, and names the command that starts the link. It still exits with 0, because the change is stored, and a script may set the link's conditions before it starts the pair.

**Test** `test_a_change_to_the_link_warns_while_its_process_is_not_running`.
