# An upgrade from 0.3.0 can leave an outage unmeasured (open)

**Found by** a model testing [the measuring of gaps](../gaps.md).

**Showed** A standby is upgraded from 0.3.0 with no boot. Before it hears its primary again, that boots or is lost. Keys that may have expired then give `CLUSTERDOWN` until they surely have. No answer is wrong.

**Cause** The lead that 0.3.0 stored is not carried into `Leads`.

**Tried** We had thought that converting it would do, and read 0.3.0's code for that. Its lead is no lower bound. It is stored only to within half a second, and it includes an outage that the source was still doubting, at the length that its dates showed. The record does not say how much that was. So a converted lead could expire keys hours early.
The errors [after an upgrade in such a doubt](upgrade-in-a-doubt-misplaces-keys.md) stay too. Ending them needs 0.3.0's life rows to be read again, which was not tried.

**Test** None. It needs a running 0.3.0, since the archives of releases open as after a boot.
