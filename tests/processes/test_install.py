"""The release bundle, the Debian package, the steps of docs/operating/deploy.md, and the demo."""

import os
import ssl
import subprocess
import sys

import pytest

from harness import HARBOR, ROOT, ReplyError, Writer

GLIBC_AND_KERNEL = ("libdl.so", "libc.", "libm.", "libpthread.", "ld-", "[")


def package(kind, out):
    script = ROOT / "packaging" / f"make-{kind}"
    return subprocess.check_output([script, HARBOR.parent, out], text=True).strip()


def run_the_main_job(pair):
    with Writer(pair.client("primary")) as writer:
        writer.wait_for_more(200)
    pair.wait_mirrored()
    lost = pair.names("dr")[:4]
    pair.kill(*pair.names("primary"), *pair.names("primary", "etcd"), *lost)
    pair.wipe(*lost)
    pair.assert_holds("dr", writer.acknowledged)


def test_the_bundle_needs_only_the_c_library(tmp_path, start_pair):
    subprocess.check_call(["tar", "-xf", package("bundle", tmp_path / "dist"), "-C", tmp_path])
    bundle = (tmp_path / "harbor").rename(tmp_path / "moved here")
    pair = start_pair(binary=bundle / "bin/harbor")

    for name in ("dr-0", "dr-etcd-0"):
        with open(f"/proc/{pair.process(name)['pid']}/maps") as maps:
            code = {line.split(maxsplit=5)[5].strip() for line in maps if " r-xp " in line}
        outside = {path.rpartition("/")[2] for path in code if not path.startswith(str(bundle))}
        assert not [file for file in outside if not file.startswith(GLIBC_AND_KERNEL)]
    run_the_main_job(pair)


def test_the_debian_package_runs_the_main_job(tmp_path, start_pair):
    deb = package("deb", tmp_path)
    depends = subprocess.check_output(["dpkg-deb", "--field", deb, "Depends"], text=True)
    assert "etcd-server" in depends and "librocksdb" in depends
    root = tmp_path / "root"
    subprocess.check_call(["dpkg-deb", "--extract", deb, root])
    for verb in ("node", "etcd"):
        unit = (root / f"lib/systemd/system/harbor-{verb}@.service").read_text()
        assert f"ExecStart=harbor {verb} -c /etc/harbor/cluster.toml %i" in unit
        # etcd's panics end with the code of a mistake in the file.
        assert ("RestartPreventExitStatus=2" in unit) == (verb == "node")
    unit = (root / "lib/systemd/system/harbor-witness.service").read_text()
    assert "ExecStart=harbor witness --dir /etc/harbor/witness" in unit
    run_the_main_job(start_pair(binary=root / "usr/bin/harbor"))


def test_machines_run_from_their_exported_files(init_site, tmp_path):
    hosts = [f"127.0.0.{i}/rack{i}" for i in range(1, 5)]
    dr = init_site("dr", "--role", "standby", "--code", "rs(4,2)", "--nodes", 8, "--logs", 4,
                   "--secure", "--hosts", *hosts)
    primary = init_site("primary", "--role", "primary", "--secure", "--peer", dr.config,
                        "--hosts", *hosts)
    password_file = tmp_path / "password"
    primary.run("user", "add", "--file", "app", "--access", "read-write", "--local",
                "--password-file", password_file)
    dr.run("user", "add", "--file", "app", "--access", "read-only",
           "--password-file", password_file)

    for site in (dr, primary):
        for process in site.processes():
            etc = tmp_path / "machines" / site.config.stem / process["host"]
            site.run("certs", "export", "--host", process["host"], "--to", etc)
            site.start(process, etc / "cluster.toml")
            assert not {"ca.key", "admin.key"} & {key.name for key in etc.rglob("*.key")}
    for site in (dr, primary):
        site.wait_serving()

    password = password_file.read_text().strip()
    tls = {site: ssl.create_default_context(cafile=site.tls_dir / "ca.crt")
           for site in (dr, primary)}
    client = primary.client(tls=tls[primary], auth=("app", password))
    client.call("SET", "payment", "42")
    assert client.call("HARBOR.WAIT", "payment", "dr", 60_000) == 1
    assert dr.client(tls=tls[dr], auth=("app", password)).call("GET", "payment") == b"42"
    with pytest.raises(ReplyError, match="NOAUTH"):
        dr.client(tls=tls[dr]).call("GET", "payment")
    assert not any(password in log.read_text() for log in tmp_path.glob("*.log"))


def test_the_demo_passes_and_cleans_up(tmp_path, ports):
    demo = [sys.executable, ROOT / "tools/demo.py", HARBOR, "--rate=2000", "--seconds=3",
            f"--base-port={ports.base}"]
    output = subprocess.check_output(demo, text=True, env=os.environ | {"TMPDIR": str(tmp_path)})
    assert "PASS" in output and "took over by itself" in output
    assert not list(tmp_path.iterdir())
