"""The bench's probes of lag, against mock servers."""

import binascii
import contextlib
import itertools
import socketserver
import threading

from harness import harbor_json


def test_a_log_that_is_opening_holds_up_no_probe_of_its_heirs_other_log():
    answers = threading.Semaphore(0)
    opening = threading.Event()
    went_on = []

    class Server(socketserver.StreamRequestHandler):
        def handle(self):
            with contextlib.suppress(OSError):
                while header := self.rfile.readline():
                    words = [self.rfile.read(int(self.rfile.readline()[1:]) + 2)[:-2]
                             for _ in range(int(header[1:]))]
                    self.wfile.write(self.answer(words).encode() + b"\r\n")

        def answer(self, words):
            if words == [b"CLUSTER", b"SLOTS"]:
                owners = {0: heir, 8192: heir if opening.is_set() else former}
                return "*2" + "".join(
                    f"\r\n*3\r\n:{first}\r\n:{first + 8191}\r\n*2\r\n+127.0.0.1\r\n:{port}"
                    for first, port in owners.items())
            if words[0] == b"HARBOR.WATERMARK":
                return self.watermark(binascii.crc_hqx(words[1], 0) % 16384)
            known = {b"SET": "+OK", b"HARBOR.POSITION": "*2\r\n:1\r\n:0"}
            return known.get(words[0], "-ERR unknown command")

        def watermark(self, slot):
            if self.server.server_address[1] == former:
                return f"-MOVED {slot} 127.0.0.1:{heir}"
            log = slot // 8192
            if log == 0 and opening.is_set():
                answers.release()
            if log == 1 and not opening.is_set():
                opening.set()
                went_on.append(all(answers.acquire(timeout=10) for _ in range(3)))
            return f"*3\r\n:{log}\r\n:0\r\n:0"

    with contextlib.ExitStack() as stack:
        servers = [stack.enter_context(socketserver.ThreadingTCPServer(("127.0.0.1", 0), Server))
                   for _ in range(2)]
        former, heir = (server.server_address[1] for server in servers)
        for server in servers:
            threading.Thread(target=server.serve_forever).start()
            stack.callback(server.shutdown)
        run = harbor_json("bench", "--server", f"127.0.0.1:{former}", "--by-node", "--rate", 2000,
                          "--seconds", 0.3, "--drain-seconds", 60, "--timeout-seconds", 60)
    assert went_on == [True]
    assert run["covered"] == 600


def test_a_relay_covers_writes_for_the_any_figure_while_the_owner_tells_nothing():
    """The relay covers only the first 100 writes, and the owner none."""
    positions = itertools.count(1)

    class Server(socketserver.StreamRequestHandler):
        def handle(self):
            self.tells_positions = False
            with contextlib.suppress(OSError):
                while header := self.rfile.readline():
                    words = [self.rfile.read(int(self.rfile.readline()[1:]) + 2)[:-2]
                             for _ in range(int(header[1:]))]
                    self.wfile.write(self.answer(words).encode() + b"\r\n")

        def answer(self, words):
            self.tells_positions |= words == [b"HARBOR.POSITIONS", b"ON"]
            if words[0] == b"SET" and self.tells_positions:
                return f"|1\r\n+position\r\n:{next(positions)}\r\n+OK"
            if words[0] == b"HARBOR.RELAYED":
                known = ":100\r\n:40" if self.server.server_address[1] == relay else "$-1\r\n$-1"
                return f"*4\r\n:0\r\n{known}\r\n+127.0.0.1:{relay}"
            known = {b"HARBOR.POSITIONS": "+OK", b"HARBOR.POSITION": "*2\r\n:0\r\n:0",
                     b"HARBOR.WATERMARK": "*3\r\n:0\r\n:0\r\n$-1"}
            return known.get(words[0], "-ERR unknown command")

    with contextlib.ExitStack() as stack:
        servers = [stack.enter_context(socketserver.ThreadingTCPServer(("127.0.0.1", 0), Server))
                   for _ in range(2)]
        owner, relay = (server.server_address[1] for server in servers)
        for server in servers:
            threading.Thread(target=server.serve_forever).start()
            stack.callback(server.shutdown)
        run = harbor_json("bench", "--server", f"127.0.0.1:{owner}", "--rate", 100, "--seconds", 2,
                          "--drain-seconds", 3, "--series")
    assert (run["acknowledged"], run["covered"]) == (200, 0)
    assert 0 < run["series"]["worst_any_lag_ms"][-1] < run["series"]["worst_lag_ms"][-1]
