# Scripts

Stock clients replay commands after a reconnect, but not the `WATCH` before them: ten restarts under load lost 13 to 97 debits.
A conditional debit has to be one command, and every locking and rate-limiting library already sends Lua.

## A failed script changes nothing

Redis keeps the writes before an error. Harbor promises that an error reply changed nothing, and a debit without its credit is
the worse surprise. So a script's changes are dropped when it raises or returns an error, also inside `MULTI`.

## Where scripts are kept

| Option | For | Against |
| --- | --- | --- |
| A cache on each node, and `NOSCRIPT` (chosen) | Redis's own contract. ioredis, node-redis, Glide, redis-py and redlock all send the script again. | A bare `EVALSHA` fails once on each new owner. |
| In each log | Follows handoffs and promotions. | A new kind of row for formats, filters, seeds and exports, and `SCRIPT LOAD` becomes a write to every log. |
| In etcd | One copy. | Does not reach DR, and puts etcd on the data path. |

A node learns an `EVAL`'s script when it parses the request, since a pipelined `EVALSHA` for another log may run first.

## Stopping a script

Scripts run in their log's batch, on a pool thread, so the loop and other logs go on. Lua's instruction hook alone does not end them:

| Escape | Remedy |
| --- | --- |
| `pcall` catches the hook's error | Once stopped, every instruction and call fails. |
| `xpcall` runs its handler inside the hook, where hooks are off | Our `xpcall` unwinds first. |
| Patterns backtrack exponentially, and recurse without bound | Our own matcher, compared with Lua's on 20,000 random cases. Jumping out of a timer signal would need less code, but is unsafe inside `malloc`, and leaves the recursion. |
| `string.rep`, `table.sort`, `table.insert` and `unpack` loop or overflow in C | Replaced or guarded. |
| cjson allocates outside Lua, exits if that fails, and leaks if Lua's allocator does | Its need is counted before the call. |

Time is by the clock and not the CPU, since a script that reads many cold rows holds its log too. One gap counts for at most a
tenth of the limit, so that a stalled disk fails no payment. Memory beyond 1 MiB is borrowed as room for a reply is, which bounds
all of a node's scripts with no new account.

Wrong guesses: that Lua's collector would keep up (100 strings of 1 MB, each dropped at once, passed a limit of 16 MiB, so the hook
now collects when the heap has grown by half); and that a limit for each script was enough (runaway scripts of several connections
shared a batch, and were answered together, so a batch now ends after 20 ms in one job's scripts).

## Cost

Interpreters are pooled, and each compiles a script once. Libraries are read-only stand-ins, so a call needs no fresh state.
Two runs of `redis-benchmark -n 200000 -c 8 -P 64` on one log, soon after 095d48d, built with `-O1`, with a whole pair on three
cores of a busy machine:

| Command | Thousands a second |
| --- | --- |
| `INCR` | 113, 142 |
| `EVALSHA` of one `INCR` | 80, 83 |
| `EVAL` of the same | 68, 58 |
| `EVALSHA` of `tests/processes/clients/transfer.lua`: five commands and cjson | 51, 37 |
