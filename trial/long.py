#!/usr/bin/python3
"""long.py BINARY DIR RATE SECONDS [settings]: lag per second of one run."""
import sys, json, os
from pathlib import Path
sys.path.insert(0, 'bench')
from systems import *; from trials import *
binary, folder, rate, seconds = sys.argv[1:5]
Path(folder).mkdir(exist_ok=True)
cores = sorted(os.sched_getaffinity(0)); n = min(12, len(cores)-2)
setup = Setup(Path(binary).resolve(), Path('/opt/peers'), Path(folder), int(os.environ.get('PORT',8000)), 40, cores[:n], cores[n:], sys.argv[5:])
t = Trials(Harbor, setup, int(seconds), 0, [], 0, 0, 0)
with Harbor(setup) as system:
    r = t.load(system, '--rate', rate, *(['--burst-ms', 0.2] if rate=='5000' else ['--pipeline', 8000] if rate=='0' else ['--probe-ms', 2]))
    r['rss'] = max(proc_number(p,'status','VmHWM') for p in system.pids)//1024
    os.system(f"rm -rf logs; cp -r {system.folder}/logs logs")
w = r['series']['worst_lag_ms']
if rate != '5000': print(' '.join(str(round(max(w[i:i+100]))) for i in range(0,len(w),100)))
print('worst', r['worst_lag_ms'], 'lag', r['lag_ms'], 'write', r['write_ms'], 'cpu', round(r['settled']['cpu_us'],1), r['kept_up'])
json.dump(r, open('last.json','w'))
