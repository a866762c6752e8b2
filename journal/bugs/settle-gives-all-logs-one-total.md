# settle-outage gave every log the same total

**Found by** a model testing expiry.

**Showed** One outage had been settled in only some logs. After a second, the operator gave the true total of both, and live keys expired in those logs.

**Cause** The verb showed the longest log's outages, and sent each log the same length.

**Fix** `--outage` is refused while the logs' open outages differ. `--log` settles each group by itself.

**Test** `test_logs_with_different_outages_do_not_get_one_length`.
