# A backup lists times that a restore refuses (open)

**Found by** a model that tested the operator's tools.

**Showed** `backup restore --at` called a time ambiguous that `backup list` had offered. It wanted `--unfiltered` for another, as the manual says of 0.4.0's runs.

**Cause** When the node that keeps the primary's time is lost, the logs change rulers at different moments. No time between the first and the last of those is surely one moment. `list` reads only the newest manifests, which do not record rulers.

**Left** The refusal is right, and names times nearby that work. To leave the window out, `list` would have to read every manifest, or each chain would have to store its changes of ruler. Neither was built.

**Test** `OpenBug.ATimeThatIsListedIsRefusedIfTheNodeThatKeptTheTimeDiedThen`.
