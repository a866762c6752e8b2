#!/usr/bin/python3
"""Records a payment exactly once, and reports it only when another site holds it.

    harbor user add -c east.toml pay --access read-write --password-file pay.password --confirm
    harbor user add -c dr.toml pay --access read-write --password-file pay.password --confirm
    examples/pay_once.py east.example:7000,dr.example:7100 alice order-17 2500 \\
        --ca authorities.crt --user pay --password-file pay.password

Run it again with the same idempotency key, after any failure, and it charges nothing more.
It names no peer and tries the servers in turn, so a promotion changes nothing for it.
"""

import argparse
import itertools
import sys
import time
from pathlib import Path
from typing import Any

from redis import RedisError
from redis.cluster import RedisCluster
from redis.exceptions import RedisClusterException


# One entry: the peer gets the charge and its receipt together, or neither.
PAY = """
local receipt = redis.call('GET', KEYS[1])
if receipt then return receipt end
local balance = redis.call('DECRBY', KEYS[2], ARGV[1])
receipt = string.format('{"cents": %d, "balance": %d}', ARGV[1], balance)
redis.call('SET', KEYS[1], receipt)
return receipt
"""


def try_to_pay(server: str, login: dict[str, Any], account: str, key: str, cents: int) -> str:
    """Returns the receipt. After an error the payment may or may not be recorded."""
    # The braces keep an account's keys in one slot.
    receipt_key, balance_key = f"{{{account}}}:receipt:{key}", f"{{{account}}}:balance"
    host, port = server.rsplit(":", 1)
    with RedisCluster(host=host, port=int(port), decode_responses=True, **login) as cluster:
        owner = cluster.get_node_from_key(receipt_key)

        def user_confirms() -> bool:
            return bool(cluster.info("harbor", target_nodes=owner)["harbor_user_confirms"])

        confirms = user_confirms()
        # The reply is the confirmation, also of a receipt that an earlier try left behind.
        receipt = cluster.eval(PAY, 2, receipt_key, balance_key, cents)
        # If the user was changed meanwhile, the library logged in again and repeated the script.
        confirms &= user_confirms()
    if not confirms:
        print("This user does not confirm, so a disaster may lose the payment.", file=sys.stderr)
    return str(receipt)


def main() -> None:
    parser = argparse.ArgumentParser(description="Record a payment once, at two sites.")
    parser.add_argument("servers", help="host:port of some nodes of each site, with commas between")
    parser.add_argument("account")
    parser.add_argument("key", help="the payment's idempotency key")
    parser.add_argument("cents", type=int)
    parser.add_argument("--ca", help="both sites' ca.crt in one file; without it, no TLS")
    parser.add_argument("--user", required=True, help="one that was added with --confirm")
    parser.add_argument("--password-file", type=Path, required=True)
    parser.add_argument("--timeout", type=float, default=30, help="in seconds")
    args = parser.parse_args()

    login: dict[str, Any] = {"username": args.user,
                             "password": args.password_file.read_text().strip(),
                             "socket_connect_timeout": 2, "socket_timeout": 15}
    if args.ca:
        login |= {"ssl": True, "ssl_ca_certs": args.ca, "ssl_check_hostname": True}

    servers = args.servers.split(",")
    problems = {}
    deadline = time.monotonic() + args.timeout
    for server in itertools.cycle(servers):
        try:
            print(try_to_pay(server, login, args.account, args.key, args.cents))
            return
        except (RedisError, RedisClusterException) as error:
            problems[server] = f"  {server}: {error}\n"
        if time.monotonic() > deadline and problems.keys() == set(servers):
            parser.exit(1, "Not confirmed. Try again with the same key.\n"
                        + "".join(problems.values()))
        time.sleep(0.05)


if __name__ == "__main__":
    main()
