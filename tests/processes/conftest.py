import subprocess

import pytest

from harness import HARBOR, Pair, PortRange, Site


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
def start_redis(ports, tmp_path):
    servers = []

    def start(*settings):
        port = ports.base + len(servers)
        servers.append(subprocess.Popen(
            ["redis-server", "--port", str(port), "--bind", "127.0.0.1", "--save", "",
             "--dir", tmp_path, *settings], stdout=subprocess.PIPE, text=True))
        assert any("Ready to accept" in line for line in servers[-1].stdout)
        return f"127.0.0.1:{port}"

    yield start
    for server in servers:
        server.kill()
        server.communicate()
