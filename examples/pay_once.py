#!/usr/bin/python3
"""Records a payment exactly once, and reports it only when the DR site holds it.

    examples/pay_once.py 127.0.0.1:7000 alice order-17 2500

Run it again with the same idempotency key, after any failure, and it charges nothing more.
"""

import argparse
import json
import time

from redis import Redis, RedisError
from redis.cluster import RedisCluster
from redis.exceptions import RedisClusterException

PEER = "dr"


def try_to_pay(server: str, account: str, key: str, cents: int) -> str:
    """Returns the receipt. After an error the payment may or may not be recorded."""
    # The braces keep an account's keys in one slot.
    receipt_key, balance_key = f"{{{account}}}:receipt:{key}", f"{{{account}}}:balance"
    # Transactions go to one node, so ask the cluster which.
    with RedisCluster.from_url(f"redis://{server}", socket_timeout=15) as cluster:
        owner = cluster.get_node_from_key(receipt_key)
    node = Redis(owner.host, owner.port, decode_responses=True, socket_timeout=15)

    with node.pipeline() as transaction:
        transaction.watch(receipt_key, balance_key)
        receipt, balance = transaction.mget(receipt_key, balance_key)
        if receipt is None:
            balance = int(balance or 0) - cents
            receipt = json.dumps({"cents": cents, "balance": balance})
            # One entry: DR gets the charge and its receipt together, or neither.
            transaction.multi()
            transaction.set(receipt_key, receipt)
            transaction.set(balance_key, balance)
            transaction.execute()

    # Unlike WAIT, this also covers a write made by an earlier try, on another connection.
    if node.execute_command("HARBOR.WAIT", receipt_key, PEER, 1000) != 1:
        raise TimeoutError(f"{PEER} does not hold it yet")
    return str(receipt)


def main() -> None:
    parser = argparse.ArgumentParser(description="Record a payment once, and wait for DR.")
    parser.add_argument("server", help="host:port of any primary node")
    parser.add_argument("account")
    parser.add_argument("key", help="the payment's idempotency key")
    parser.add_argument("cents", type=int)
    parser.add_argument("--timeout", type=float, default=30, help="in seconds")
    args = parser.parse_args()
    deadline = time.monotonic() + args.timeout
    while True:
        try:
            print(try_to_pay(args.server, args.account, args.key, args.cents))
            return
        except (RedisError, RedisClusterException, TimeoutError) as error:
            if time.monotonic() > deadline:
                parser.exit(1, f"Not confirmed: {error}. Try again with the same key.\n")
            time.sleep(0.05)


if __name__ == "__main__":
    main()
