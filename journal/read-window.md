# How many blocks to await

**Problem.** On a promoted cluster of 200 busy machines a few logs fell steadily behind, though their loops were half idle. The window of reads, 16 to 128 blocks, narrowed by a quarter after
any batch of over 30 ms, so it stood at its floor once 3% were that slow. A batch is as slow as its slowest holder, whatever our own depth. At 16 blocks for each 40 ms a node reads
400 a second, and three logs need 2,300. This was reasoned from the code and a profile.

| Option | |
| --- | --- |
| No window | Reading around a holder after 100 ms costs ten reads, so a queue of our own [feeds itself](cold-reads.md#when-the-disks-must-be-read). |
| Judge by a batch's median read | Every read's time would have to pass through the file store. |
| 16 to 512 (4334f9c) | The loop's CPU for a payment fell from 31 to 28 µs, in one noisy pair of runs. The floor was the same. |
| **128 to 512, narrowed only while over a fifth of batches take 150 ms** (df9f063) | Chosen. By then even reading around has failed. |

Four nodes down with one shared disk and no page cache, the case that the narrow window was made for, was not measured again.
