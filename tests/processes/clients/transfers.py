"""As transfers.js, for redis-py. Usage: python3 transfers.py ADDRESSES"""

import os
import sys
import threading
import time
from pathlib import Path

from redis.cluster import ClusterNode, RedisCluster
from redis.commands.core import Script

SOURCE = (Path(__file__).parent / "transfer.lua").read_bytes()
PASSWORD = os.environ.get("REDIS_PASSWORD")
CA = os.environ.get("REDIS_CA")
addresses = sys.argv[1]
clients = {}


def connect():
    nodes = [address.split(":") for address in addresses.split(",")]
    return RedisCluster(startup_nodes=[ClusterNode(host, int(port)) for host, port in nodes],
                        password=PASSWORD, dynamic_startup_nodes="FOLLOWS" not in os.environ,
                        **({"ssl": True, "ssl_ca_certs": CA} if CA else {}))


def transfer(source, target, receipt, cents):
    while True:
        site = addresses
        try:
            client = clients[site] = clients.get(site) or connect()
            era = []
            if "NAMES_ERA" in os.environ:
                era = ["ERA", client.execute_command("HARBOR.ERA", receipt)]
            outcome = Script(client, SOURCE)([source, target, receipt], [cents])
            if (PASSWORD and not era
                    or client.execute_command("HARBOR.WAIT", receipt, 200, *era) == 1):
                sys.stdout.write(f"{receipt} {outcome.decode()}\n")
                sys.stdout.flush()
                return
        except Exception as error:
            # 4.3 fails in many ways to refresh its slot map, once its first node has died.
            print(repr(error), file=sys.stderr)
            clients.pop(site, None)
            time.sleep(0.05)


for words in map(str.split, sys.stdin):
    if words[0] == "site":
        addresses = words[1]
    else:
        threading.Thread(target=transfer, args=words, daemon=True).start()
