"""The files on an operator's machine: two verbs at once, another owner, links, and exports."""

import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import harbor

NOBODY = 65534


@pytest.fixture
def site(init_site):
    return init_site("east", "--role", "primary", "--nodes", 3, "--secure")


def add_user(site, name):
    site.run("user", "add", "--file", name, "--access", "read-only",
             "--password-file", site.dir / name)


def test_verbs_that_edit_the_file_at_once_all_take_effect(site):
    leaving, coming = ([f"{kind}-{number}" for number in range(6)] for kind in ("old", "new"))
    for name in leaving:
        add_user(site, name)
    with ThreadPoolExecutor(16) as pool:
        edits = [pool.submit(add_user, site, name) for name in coming]
        edits += [pool.submit(site.run, "user", "remove", "--file", name) for name in leaving]
        edits += [pool.submit(site.run, "nodes", "add", "--nodes", 1) for _ in range(2)]
    for edit in edits:
        edit.result()
    text = site.config.read_text()
    assert [name for name in leaving + coming if f'"{name}"' in text] == coming
    assert len(site.processes("node")) == 5


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can write another user's file")
def test_roots_edits_keep_the_owner(site):
    key = next((site.tls_dir / "members").glob("*.key"))
    for path in (site.config, key):
        os.chown(path, NOBODY, NOBODY)
    add_user(site, "app")
    site.run("certs", "issue")
    for path in (site.config, key):
        assert (path.stat().st_uid, path.stat().st_gid) == (NOBODY, NOBODY)


def test_an_edit_through_a_link_changes_its_target(site):
    add_user(site, "app")
    link = site.dir / "link.toml"
    link.symlink_to(site.config.name)
    harbor("user", "remove", "--file", "-c", link, "app")
    assert link.is_symlink()
    assert '"app"' not in site.config.read_text()


def test_an_export_drops_the_trust_and_keys_that_have_ended(site, init_site):
    west = init_site("west", "--role", "standby", "--code", "3x", "--nodes", 3)
    site.run("certs", "trust", "west", west.tls_dir / "ca.crt")
    stage = site.dir / "stage"
    site.run("certs", "export", "--host", "127.0.0.1", "--to", stage)
    (stage / "east-tls" / "members" / "moved.key").write_text("of a node that has left the host")
    (site.tls_dir / "peers" / "west.crt").unlink()
    site.run("certs", "export", "--host", "127.0.0.1", "--to", stage)
    site.run("certs", "export", "--host", "127.0.0.1", "--to", site.dir / "fresh")
    files = [sorted(path.relative_to(folder) for path in folder.rglob("*") if path.is_file())
             for folder in (stage, site.dir / "fresh")]
    assert files[0] == files[1]


def test_an_export_never_replaces_its_own_source(site):
    refused = site.run("certs", "export", "--host", "127.0.0.1", "--to", site.dir, expect=2)
    assert "own folder" in refused.stderr


def test_an_init_that_failed_runs_again(site):
    authority = site.tls_dir / "ca.crt"
    init = ("init", "-c", site.dir / "west.toml", "--role", "primary", "--peer", site.config)
    authority.rename(site.dir / "not yet copied")
    harbor(*init, expect=1)
    (site.dir / "not yet copied").rename(authority)
    harbor(*init)
    (site.dir / "west.toml").unlink()
    assert "never overwritten" in harbor(*init, expect=1).stderr


@pytest.mark.parametrize("absolute", [True, False])
def test_a_deployed_file_keeps_the_data_folder_that_was_named(tmp_path, absolute):
    data = tmp_path / "disk" if absolute else "disk"
    harbor("init", "-c", tmp_path / "east.toml", "--role", "primary", "--hosts", "a,b,c",
           "--data-dir", data)
    harbor("certs", "export", "-c", tmp_path / "east.toml", "--host", "a", "--to", tmp_path / "etc")
    deployed, = (tmp_path / "etc").glob("*.toml")
    listed = harbor("config", "list", "-c", deployed, "--json").stdout
    assert str(deployed.parent / data / "east-0") in listed


def test_a_password_file_in_utf_16_is_refused(site):
    (site.dir / "app").write_text("secret\n", encoding="utf-16")
    with pytest.raises(RuntimeError, match="UTF-8"):
        add_user(site, "app")
