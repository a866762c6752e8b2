# `status` promised a promotion that `promote` refused

**Found by** a model testing changes of role.

**Showed** A standby that had received nothing said that a promotion would serve at once. So did a rebuilt primary that had given way, beside the standby with the data, and `promote` there advised only `accept-loss`.

**Cause** The row looked only at seeds in progress and at the backlog, and an empty log has neither.

**Fix** The row also looks for empty logs, logs that cannot write, and an etcd that is silent or old. It says that it assumes a lost primary. `status` and `promote` on an empty standby both point to the cluster that holds the data, though they cannot name it. The row does not see logs that are from different primaries, which `promote` refuses too.

**Test** `RoleAdvice.PromisesNoPromotionThatWouldBeRefused` and `test_a_primary_on_empty_disks_never_answers_for_what_its_peer_holds`, which failed before.

**Wrong guesses** None.

**Cost** None.
