import socket

from harness.waiting import wait_until


def _bind(port):
    holder = socket.socket()
    try:
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        holder.bind(("127.0.0.1", port))
        holder.listen()
    except OSError:
        holder.close()
        raise
    return holder


class PortRange:
    """Reserves base..base+199 and base+1000..base+1199, which is what `harbor up` needs.

    The ranges lie below the ports that the kernel gives to outgoing connections. An abstract
    socket marks one as taken for other test processes, and vanishes with its owner.
    """

    def __init__(self):
        # There are 55, and many workers that each hold several may have to take turns.
        bases = [base for thousand in range(30000, 9999, -2000)
                 for base in range(thousand, thousand + 1000, 200)]
        self.base = wait_until(lambda: next(filter(self._claim, bases), None),
                               "a free range of ports", interval=1)

    def _claim(self, base):
        self._mark = socket.socket(socket.AF_UNIX)
        try:
            self._mark.bind(f"\0harbor-test-ports-{base}")
            for port in range(base, base + 200):
                _bind(port).close()
                _bind(port + 1000).close()
        except OSError:
            self._mark.close()
            return False
        return True

    def release(self):
        self._mark.close()
