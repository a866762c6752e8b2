"""Prints where the commits' time went, from the stamps in a folder."""
import array, bisect, sys
from pathlib import Path
procs = {}
for f in Path(sys.argv[1]).iterdir():
    a = array.array("Q", f.read_bytes())
    procs[f.name] = sorted((x >> 8, x & 255) for x in a if x)
owner = max(procs.values(), key=lambda e: sum(k == 4 for _, k in e))
def spans(events, kinds):
    out, cur = [], {}
    for t, k in events:
        if k in kinds: cur.setdefault(k, t)
        if k == kinds[-1]:
            if len(cur) == len(kinds): out.append([cur[k] for k in kinds])
            cur = {}
    return out
commits, first, cur = [], None, None
for t, k in owner:
    if k == 1 and first is None: first = t
    if k == 2: cur, first = [first or t, t], None
    if k in (3, 4) and cur: cur.append(t)
    if k == 4 and cur and len(cur) == 4: commits.append(cur)
syncs = [spans(e, [10, 11, 12, 13, 14, 15]) for e in procs.values()]
prim = sorted(s for p in syncs if len(p) > len(commits) / 4 for s in p)
dr = sorted(s for p in syncs if len(p) <= len(commits) / 4 for s in p)
pt, dt = [s[0] for s in prim], [s[0] for s in dr]
client = max(procs.values(), key=lambda e: sum(k == 22 for _, k in e))
due, sent, got = ([t for t, k in client if k == kind] for kind in (20, 21, 22))
submits = [t for t, k in owner if k == 1]
ends = [c[3] for c in commits]
rows = []
for a, b, z in zip(due, sent, got):
    came = submits[min(bisect.bisect(submits, b), len(submits) - 1)]
    c = commits[bisect.bisect(ends, z) - 1]
    mine = prim[bisect.bisect_left(pt, c[2]):bisect.bisect(pt, c[3])]
    s = max(mine, key=lambda s: s[5]) if mine else [c[2]] * 6
    near = any(d[4] > c[1] - 1000 for d in dr[bisect.bisect(dt, c[1] - 5000):bisect.bisect(dt, c[3])])
    points = [a, b, came, c[1], c[2], s[0], s[1], s[4], s[5], c[3], z]
    rows.append([z - a] + [y - x for x, y in zip(points, points[1:])] + [100 * near])
rows.sort()
n = len(rows)
print("total late in wait exec send hop sync back reply out dr%", len(commits), [rows[int(n * p)][0] for p in (.5, .9, .95, .98, .995, .999)])
for name, part in ("mid", rows[n * 4 // 10:n * 6 // 10]), ("p99", rows[n * 985 // 1000:n * 995 // 1000]):
    print(name, *(sum(col) // len(part) for col in zip(*part)))
