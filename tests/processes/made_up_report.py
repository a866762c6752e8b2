"""Reports of clusters too large, or too oddly named, to start for a test of the dashboard."""

import json
import random
import threading
import time
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer

from harness import ROOT


def large_report(nodes=600, per_domain=20, down=(), seed=0):
    """A primary with one log on each node. The logs of the nodes in `down` are unknown."""
    rng = random.Random(seed)
    now = int(time.time() * 1000)
    lags = [None if i in down else int(rng.lognormvariate(3.95, 0.22)) for i in range(nodes)]
    known = [lag for lag in lags if lag is not None]

    def node(i):
        up = i not in down
        return {
            "name": f"east-{i}", "domain": f"rack-{i // per_domain}", "duty": "serving",
            "state": "up" if up else "down", "down_for_ms": None if up else 9000, "full": False,
            "problem": None if up else "connection refused", "logs": 1 if up else None,
            "disk_bytes": 3e12 if up else None, "free_bytes": 5e12 if up else None}

    def log(i):
        up = i not in down
        return {
            "id": i, "owner": f"east-{i}" if up else None, "open": up, "problem": None,
            "last": 48_000_000 + rng.randrange(900_000) if up else None,
            "peers": {"dr": {"lag_ms": lags[i], "problem": None}}}

    return {
        "cluster": "east", "role": "primary", "code": {"name": "3x", "k": 1, "m": 2},
        "time_ms": now, "current": not down, "complete_through_ms": None if down else now - 90,
        "entries_per_second": 2_000_000 + rng.randrange(9000), "source": None,
        "peers": {"dr": {
            "current": not down, "worst_lag_ms": None if down else max(known),
            "worst_known_lag_ms": max(known), "worst_log": lags.index(max(known)),
            "logs_behind": 0, "logs_unknown": len(down), "logs_seeding": 0, "paused": False,
            "entries_behind": None if down else 104_310, "limit_bytes_per_second": None,
            "bytes_per_second": 105e6 + rng.randrange(6_000_000)}},
        "stripes": {"healthy": 59_100_000, "degraded": 900_000, "unreadable": None if down else 0,
                    "by_blocks_remaining": {"3": 59_100_000, "2": 900_000},
                    "logs_unsurveyed": len(down)},
        "repair": {"bytes_rebuilt": 3e12, "bytes_left": 5e12, "bytes_per_second": 560e6,
                   "progress": 0.375, "seconds_left": 8929},
        "storage": {"disk_bytes": 1.8e15, "free_bytes": 3e15, "first_to_fill": "east-41",
                    "seconds_until_full": 2_900_000},
        "advice": [], "nodes": [node(i) for i in range(nodes)],
        "logs": [log(i) for i in range(nodes)]}


class MadeUpNode(ThreadingHTTPServer):
    """Serves the dashboard's source files, and `report()` as /api/status."""

    def __init__(self, report):
        class Handler(SimpleHTTPRequestHandler):
            def __init__(self, *args):
                super().__init__(*args, directory=ROOT / "src" / "front" / "web" / "dashboard")

            def do_GET(self):
                if self.path != "/api/status":
                    return super().do_GET()
                self.send_response(200)
                self.end_headers()
                self.wfile.write(json.dumps(report()).encode())

            def log_message(self, *_):
                pass

        super().__init__(("127.0.0.1", 0), Handler)
        self.url = f"http://127.0.0.1:{self.server_port}/"
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()
