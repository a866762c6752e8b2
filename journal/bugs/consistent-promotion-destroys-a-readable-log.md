# A consistent promotion destroys a log that could be read

**Found by** a model testing the operator's tools.

**Showed** One old log extent had rotted on more than m disks. Its writes were in tables, so all 600 keys could be read, and the dry run passed.
`promote --consistent` then lost 224 confirmed keys from before its cut, and did not export them.

**Cause** Going back restores an older checkpoint, drops the present tables, and replays the log. It checked that the checkpoint existed, and not that
it and the entries could be read.

**Fix** Before it changes anything, and in its dry run, the command has each log read the tables that the checkpoint does not share with the present,
and the entries up to the cut. If one cannot, it is refused, and a plain promotion keeps everything. `rejoin` goes back without this: the primary has
every entry that it keeps, and a refusal would leave it no way on but a reseed.

**Test** `ConsistentPromotion.IsRefusedIfALogCouldNotBeBuiltAgain`.

**Wrong guesses** The first fix read the entries as a shipper does. A second tester showed that they then came from memory, while a peer was behind.
Asking each holder to check its copy would have been less code, but refuses an extent whose scattered damage still decodes.

**Cost** A consistent promotion reads what it replays twice. One new message. Damage in the seconds between the check and the replay is not caught.
