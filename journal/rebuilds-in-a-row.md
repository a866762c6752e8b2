# Forty minutes of rebuilds in a row

The brief's first failure is a rebuild that starves shipping. Harbor had never run one for longer than a minute.

## The questions, written before the machines were borrowed

One machine cannot answer them, since its nodes share one disk and one page cache, and have no network card to fill. A rehearsal there showed only that the schedule works: its rebuilds took 6 to 10 s.

1. With capped cards and disks, and a killed owner on the primary each minute, does the worst log's lag stay under 200 ms at p99 while one rebuild follows another?
2. Do the primary's kept log and etcd's file stay flat?
3. Does each rebuild keep the pace of 8 TB in 4 hours on 200 nodes, which is 2.78 MB a second for each node?

The smallest cluster for that has 18 DR machines of 2 cores, 6 of 3 cores for the primary's 18 nodes, and a client.
