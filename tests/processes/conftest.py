from dataclasses import replace

import pytest

from harness import HARBOR, Pair, PortRange, Site, harbor
from harness.imports import SMALL_SITE, Target
from harness.schedule import (pytest_collection_modifyitems, pytest_runtest_logreport,  # noqa: F401
                              pytest_terminal_summary)
from harness.s3_server import S3Server
from harness.sources import Servers


def _pair_starter(tmp_path_factory):
    pairs = []

    def start(binary=HARBOR, **options):
        pairs.append(Pair(tmp_path_factory.mktemp("pair"), binary))
        return pairs[-1].up(**options)

    yield start
    for started in pairs:
        started.close()


@pytest.fixture
def start_pair(tmp_path_factory):
    """A function that takes the arguments of Pair.up, and returns a serving Pair."""
    yield from _pair_starter(tmp_path_factory)


@pytest.fixture(scope="module")
def start_module_pair(tmp_path_factory):
    """The same, for a Pair that a module's tests share."""
    yield from _pair_starter(tmp_path_factory)


@pytest.fixture
def pair(start_pair):
    """The default 4 + 18 nodes, for one test."""
    return start_pair()


@pytest.fixture(scope="module")
def shared_pair(start_module_pair):
    """The default 4 + 18 nodes, for a module whose tests cause no faults."""
    return start_module_pair()


@pytest.fixture
def ports():
    """Free ports, from `ports.base` to `ports.base + 199`."""
    reserved = PortRange()
    yield reserved
    reserved.release()


@pytest.fixture
def init_site(tmp_path):
    """A function that takes a name and more arguments for `harbor init`, and returns a Site."""
    sites = []

    def init(name, *args):
        sites.append(Site(tmp_path, name))
        sites[-1].init(*args)
        return sites[-1]

    yield init
    for site in sites:
        site.close()


@pytest.fixture
def unfinalized(monkeypatch):
    """Sites that are made after this stay below the newest level, as before `upgrade finalize`."""
    below = replace(harbor, path=HARBOR.with_name("harbor_below"))
    assert below.path.exists()
    monkeypatch.setattr("harness.site.harbor", below)


@pytest.fixture
def start_redis(servers):
    return lambda *settings: servers.start("redis", *settings)


@pytest.fixture
def servers(tmp_path):
    """Starts Redis and Valkey servers."""
    started = Servers(tmp_path)
    yield started
    started.close()


@pytest.fixture
def target(init_site):
    """A small primary to import into."""
    made = Target(init_site("target", *SMALL_SITE).start_all())
    yield made
    if made.running:
        made.running.kill()
        made.running.wait()


@pytest.fixture(scope="module")
def s3(tmp_path_factory):
    server = S3Server(tmp_path_factory.mktemp("s3"))
    try:
        server.make_bucket()
        yield server
    finally:
        server.close()
