# A time just before a plain promotion was no moment

**Found by** a model that tested real processes.

**Showed** One log lagged when the primary died. Three keys that were all set to 1 and then to 2 read 2, 0 and 2, in `history get` and in `backup restore --at`.

**Cause** A log's next entry was the new primary's, and so came after the time. That was taken to show that the log lacked nothing before it.

**Fix** A log refuses a time if its reign had ended by then, while another log's had not. A time after all of them had ended gives what the promotion kept.

**Test** `TakingBackups.ATimeThatAPromotionLeftOneLogWithoutIsRefusedHereAndInHistory`, which failed before.
