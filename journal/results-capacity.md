# A full node's metadata in 0.1.0

[Performance](../docs/reference/performance.md) has the current figures.

What a node needs in memory, time and spare disk when it holds 8 TB. A cluster that large was not built. Its metadata
was: one log's directory and one node's files, each at full size.

```sh
ninja -C build directory_bench
build/directory_bench [--3x]             # one log
build/directory_bench --store NEW_FOLDER # one node's files; needs 3.8 million inodes, and some minutes
build/directory_bench --compactions --terabytes 0.7
```

Each figure is from one run on one core of a virtual machine with 32 AMD EPYC cores. Other work shared the machine, so
times vary by up to half.

## One log

It has 2.75 TB of tables and a day of backlog, in 157,000 extents: Tidewater's 1.1 PB over 400 logs. The real directory,
takeover and repair ledger run on simulated nodes, and RocksDB opens 5,855 real but tiny tables. A time is the CPU
measured plus the waiting simulated.

| | `rs(10,4)` | `3x` |
| --- | ---: | ---: |
| Directory snapshot | 20 MB | 11 MB |
| Directory in memory | 33 MB | 20 MB |
| Takeover, and opening RocksDB | 0.47 s | 0.44 s |
| Planning a lost node's repair | 0.70 s | 0.52 s |

## One node

The real block store runs on ext4, over sparse files of 2 MiB whose folders are in the page cache.

| | 3.8 million copies of tables: 8 TB | 504,000 copies of logs |
| --- | ---: | ---: |
| Until it serves | 0.2 s | 1.6 s |
| Until it has counted the space in use | 12 s | 1.6 s |
| Memory | 3 MB | 51 MB |

Copies of tables take no memory once they are ten minutes old. Copies of logs do. The second column is a DR node's share
when every log keeps a whole day of entries (`--copies 0 --log-copies 504000`); with the default retention it has few.

Until the count ends, `harbor status` shows too little disk in use, and the node can pass `storage.disk_limit`. The
device's own free space is respected throughout. A count with a cold page cache reads every inode, and was not measured.

**Added up, not run together:** a full DR node with two logs holds about 70 MB of metadata, or 120 MB with a day of log.

## Compactions

In a **scale model** of one log (1:512, random keys, compaction keeping up), no compaction wrote more than 2.4 GB, from
11 GB of tables to 690 GB. With three copies that is 7 GB, spread over the cluster. Compactions of a full-size log were not run.
