#!/usr/bin/python3
"""Records a payment exactly once, and reports it only when another site holds it.

    examples/pay_once.py east.example:7000,dr.example:7100 alice order-17 2500 \\
        --ca authorities.crt --user pay --password-file pay.password

Run it again with the same idempotency key, after any failure, and it charges nothing more.
It names no peer and tries the servers in turn, so a promotion changes nothing for it.
"""

import argparse
import itertools
import json
import time
from pathlib import Path
from typing import Any

from redis import Redis, RedisError
from redis.cluster import RedisCluster
from redis.exceptions import RedisClusterException


def try_to_pay(server: str, login: dict[str, Any], account: str, key: str, cents: int) -> str:
    """Returns the receipt. After an error the payment may or may not be recorded."""
    # The braces keep an account's keys in one slot.
    receipt_key, balance_key = f"{{{account}}}:receipt:{key}", f"{{{account}}}:balance"
    # Transactions go to one node, so ask the cluster which.
    host, port = server.rsplit(":", 1)
    with RedisCluster(host=host, port=int(port), **login) as cluster:
        owner = cluster.get_node_from_key(receipt_key)

    with Redis(owner.host, owner.port, decode_responses=True, **login) as node:
        with node.pipeline() as transaction:
            # A standby refuses this, so the caller goes on to the next server.
            transaction.watch(receipt_key, balance_key)
            receipt, balance = transaction.mget(receipt_key, balance_key)
            if receipt is None:
                balance = int(balance or 0) - cents
                receipt = json.dumps({"cents": cents, "balance": balance})
                # One entry: the peer gets the charge and its receipt together, or neither.
                transaction.multi()
                transaction.set(receipt_key, receipt)
                transaction.set(balance_key, balance)
                transaction.execute()

        # This also covers a write made by an earlier try, on another connection.
        if node.execute_command("HARBOR.WAIT", receipt_key, 1000) != 1:
            raise TimeoutError("it is recorded, but no other site holds it yet")
    return str(receipt)


def main() -> None:
    parser = argparse.ArgumentParser(description="Record a payment once, at two sites.")
    parser.add_argument("servers", help="host:port of some nodes of each site, with commas between")
    parser.add_argument("account")
    parser.add_argument("key", help="the payment's idempotency key")
    parser.add_argument("cents", type=int)
    parser.add_argument("--ca", help="both sites' ca.crt in one file; without it, no TLS")
    parser.add_argument("--user", default="default")
    parser.add_argument("--password-file", type=Path, help="without it, no login")
    parser.add_argument("--timeout", type=float, default=30, help="in seconds")
    args = parser.parse_args()

    login: dict[str, Any] = {"socket_connect_timeout": 2, "socket_timeout": 15}
    if args.ca:
        login |= {"ssl": True, "ssl_ca_certs": args.ca, "ssl_check_hostname": True}
    if args.password_file:
        login |= {"username": args.user, "password": args.password_file.read_text().strip()}

    servers = args.servers.split(",")
    problems = {}
    deadline = time.monotonic() + args.timeout
    for server in itertools.cycle(servers):
        try:
            print(try_to_pay(server, login, args.account, args.key, args.cents))
            return
        except (RedisError, RedisClusterException, TimeoutError) as error:
            problems[server] = f"  {server}: {error}\n"
        if time.monotonic() > deadline and problems.keys() == set(servers):
            parser.exit(1, "Not confirmed. Try again with the same key.\n"
                        + "".join(problems.values()))
        time.sleep(0.05)


if __name__ == "__main__":
    main()
