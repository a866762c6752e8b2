"""A backup's commands take new keys for the store from their file."""

import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from harness import harbor

EMPTY_LISTING = b"<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>"


def test_a_command_goes_on_with_a_token_that_was_renewed_meanwhile(tmp_path, ports):
    file = tmp_path / "s3.toml"
    tokens = []

    def write_token(token):
        file.write_text(f'endpoint = "http://127.0.0.1:{store.server_port}"\naccess_key = "a"\n'
                        f'secret_key = "s"\nsession_token = "{token}"\n')

    class Store(BaseHTTPRequestHandler):
        """It is empty, and the first token expires after one request."""

        def do_GET(self):
            tokens.append(self.headers["x-amz-security-token"])
            is_valid = len(tokens) == 1 or tokens[-1] == "new"
            if len(tokens) == 1:
                write_token("new")
            body = EMPTY_LISTING if is_valid else b"<Error><Code>ExpiredToken</Code></Error>"
            self.send_response(200 if is_valid else 400)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    with ThreadingHTTPServer(("127.0.0.1", ports.base), Store) as store:
        threading.Thread(target=store.serve_forever, daemon=True).start()
        write_token("old")
        done = harbor("backup", "list", "s3://vault", "--credentials", file, expect=1)
        store.shutdown()
    assert "there is no backup" in done.stderr
    assert tokens[:3] == ["old", "old", "new"]
