"""A real etcd behind a proxy that gives answers from the past."""

import http.client
import ssl
import threading
import time
from base64 import b64encode
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from harness import wait_until

COMPACTED = b'{"result":{"header":{"revision":"1"},"canceled":true,"compact_revision":"1"}}\n'
OLD_PROGRESS = b'{"result":{"header":{"revision":"1"}}}\n'
VIEW = b64encode(b"harbor/view/")


class Forwarder(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def log_message(self, *_):
        pass

    def do_POST(self):
        request = self.rfile.read(int(self.headers["Content-Length"]))
        etcd = http.client.HTTPSConnection(self.server.target, context=self.server.as_client)
        try:
            etcd.request("POST", self.path, request)
            reply = etcd.getresponse()
            self.send_response(reply.status)
            self.send_header("Transfer-Encoding", "chunked")
            self.end_headers()
            parts = self.watch(reply) if self.path == "/v3/watch" else [self.answer(request, reply)]
            for part in parts:
                self.wfile.write(b"%x\r\n%s\r\n" % (len(part), part))
            self.wfile.write(b"0\r\n\r\n")
        except (OSError, http.client.HTTPException):
            self.close_connection = True
        finally:
            etcd.close()

    def answer(self, request, reply):
        body, proxy = reply.read(), self.server
        if self.path != "/v3/kv/range" or VIEW not in request:
            return body
        if b"kvs" in body:
            proxy.old_range = proxy.old_range or body
        with proxy.lock:
            if proxy.stale_ranges == 0:
                return body
            proxy.stale_ranges -= 1
            return proxy.old_range

    def watch(self, reply):
        proxy, upsets, hangs = self.server, self.server.upsets, self.server.hangs
        for line in reply:
            while proxy.hangs != hangs:
                yield OLD_PROGRESS
                time.sleep(0.2)
            if b"events" in line:
                proxy.old_events = proxy.old_events or line
            yield line
            if proxy.upsets != upsets:
                upsets = proxy.upsets
                yield proxy.upset


@pytest.fixture
def site_and_proxy(init_site):
    site = init_site("east", "--role", "primary", "--nodes", 4, "--logs", 1)
    member, = site.processes("etcd")
    proxy = ThreadingHTTPServer(("127.0.0.1", 0), Forwarder)
    as_etcd = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    as_etcd.load_cert_chain(*(site.tls_dir / "members" / f"{member['name']}.{kind}"
                              for kind in ("crt", "key")))
    proxy.socket = as_etcd.wrap_socket(proxy.socket, server_side=True)
    proxy.as_client = ssl.create_default_context(cafile=site.tls_dir / "ca.crt")
    proxy.as_client.load_cert_chain(site.tls_dir / "admin.crt", site.tls_dir / "admin.key")
    proxy.target, proxy.lock = member["client"], threading.Lock()
    proxy.old_range = proxy.old_events = None
    proxy.stale_ranges = proxy.upsets = proxy.hangs = 0
    threading.Thread(target=proxy.serve_forever).start()
    try:
        port = member["client"].split(":")[1]
        config = site.dir / "proxied.toml"
        config.write_text(site.config.read_text().replace(
            f"\nport = {port}\n", f"\nport = {proxy.server_address[1]}\n"))
        site.start(member)
        for node in site.processes("node"):
            site.start(node, config)
        site.wait_serving()
        yield site, proxy
    finally:
        proxy.shutdown()
        proxy.server_close()


@pytest.mark.parametrize("upset", ["a compaction", "old events"])
def test_nodes_follow_etcd_after_answers_from_the_past(site_and_proxy, upset):
    site, proxy = site_and_proxy
    site.client().call("SET", "key", "value")
    wait_until(lambda: proxy.old_events, "a watch to see a change")
    proxy.stale_ranges = 16
    proxy.upset = COMPACTED if upset == "a compaction" else proxy.old_events
    proxy.upsets += 1
    wait_until(lambda: proxy.stale_ranges < 16, "a stale range to be read")

    site.run("nodes", "drain", site.status()["logs"][0]["owner"], timeout=120)
    assert site.client().call("GET", "key") == b"value"
    assert not any("has lost its contents" in log.read_text() for log in site.dir.glob("*.log"))


def test_nodes_leave_a_watch_that_reports_progress_and_never_advances(site_and_proxy):
    """That is what a member does while its disk hangs."""
    site, proxy = site_and_proxy
    site.client().call("SET", "key", "value")
    owner = site.status()["logs"][0]["owner"]
    wait_until(lambda: proxy.old_events, "a watch to see a change")
    proxy.hangs += 1

    site.run("nodes", "drain", owner, timeout=60)
    assert site.client().call("GET", "key") == b"value"
