import threading

from harness.client import ReplyError
from harness.waiting import wait_until


class Writer:
    """Sets new keys on a thread of its own, one at a time, while its `with` block runs."""

    def __init__(self, client, prefix="key"):
        self.acknowledged = {}
        self.error_replies = []
        self.broken_connections = 0
        self._client = client
        self._prefix = prefix
        self._stop = threading.Event()
        self._thread = threading.Thread(target=self._run)

    def _run(self):
        number = 0
        while not self._stop.wait(0.001):
            number += 1
            key, value = f"{self._prefix}:{number}", b"value %d" % number
            try:
                self._client.call("SET", key, value)
                self.acknowledged[key] = value
            except ReplyError as error:
                self.error_replies.append(str(error))
            except OSError:
                self.broken_connections += 1

    def wait_for_more(self, count=50):
        goal = len(self.acknowledged) + count
        wait_until(lambda: len(self.acknowledged) >= goal, f"{count} more writes")

    def __enter__(self):
        self._thread.start()
        return self

    def __exit__(self, *_):
        self._stop.set()
        self._thread.join()
