import hashlib
import json
import shutil
import subprocess

from harness.conda import conda_program
from harness.ports import PortRange
from harness.waiting import wait_until

ACCESS_KEY, SECRET_KEY = "tester", "not/a+secret"


class S3Server:
    """SeaweedFS on loopback, with the bucket "vault". It answers by HTTP and by HTTPS."""

    def __init__(self, folder):
        self.dir = folder
        self._ports = PortRange()
        self.endpoint = f"http://127.0.0.1:{self._ports.base + 6}"
        self.tls_endpoint = f"https://127.0.0.1:{self._ports.base + 8}"
        self.certificate = folder / "s3.crt"
        subprocess.run(
            ["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", "/CN=s3",
             "-addext", "subjectAltName=IP:127.0.0.1", "-keyout", "s3.key", "-out", "s3.crt"],
            cwd=folder, check=True, capture_output=True)
        (folder / "users.json").write_text(json.dumps({"identities": [{
            "name": "tester", "actions": ["Admin", "Read", "Write", "List"],
            "credentials": [{"accessKey": ACCESS_KEY, "secretKey": SECRET_KEY}]}]}))
        (folder / "data").mkdir()
        ports = [f"{part}.port{kind}" for part in ("master", "volume", "filer", "s3")
                 for kind in ("", ".grpc")] + ["s3.port.https"]
        with (folder / "weed.log").open("w") as log:
            self.process = subprocess.Popen(
                [conda_program("seaweedfs", "weed"), "-logtostderr", "server", "-dir=data", "-s3",
                 "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false",
                 "-master.peers=none", "-master.volumeSizeLimitMB=1000", "-volume.max=100",
                 "-s3.config=users.json", "-s3.port.iceberg=0", "-s3.cert.file=s3.crt",
                 "-s3.key.file=s3.key", "-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock",
                 *(f"-{name}={self._ports.base + i}" for i, name in enumerate(ports))],
                cwd=folder, stdout=log, stderr=log)

    def make_bucket(self):
        def made():
            assert self.process.poll() is None, (self.dir / "weed.log").read_text()
            return self.put("vault")

        wait_until(made, "the S3 server", interval=0.2)

    def put(self, path):
        """Makes a bucket or an empty object, or as many as a range such as [1-9] in the path."""
        return self.call("PUT", path).returncode == 0

    def call(self, method, path, body=""):
        digest = hashlib.sha256(body.encode()).hexdigest()
        options = ["--data", body, "--header", f"x-amz-content-sha256: {digest}"] if body else []
        return subprocess.run(
            ["curl", "--disable", "--silent", "--fail", "--fail-early", "--noproxy", "*",
             "--request", method, "--aws-sigv4", "aws:amz:us-east-1:s3", *options,
             "--user", f"{ACCESS_KEY}:{SECRET_KEY}", f"{self.endpoint}/{path}"],
            capture_output=True, text=True)

    def write_credentials(self, file, **changes):
        keys = {"endpoint": self.endpoint, "access_key": ACCESS_KEY, "secret_key": SECRET_KEY}
        file.write_text("".join(f'{key} = "{value}"\n'
                                for key, value in (keys | changes).items() if value))
        return file

    def close(self):
        self.process.kill()
        self.process.wait()
        shutil.rmtree(self.dir / "data")
        self._ports.release()
