"""The libraries across two sites. Java's stands for the C and C++ ones, which it is built on."""
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import NEEDS_ROOT, eventually
from test_bindings import WITH_LIBRARY, build_java
from test_sites import PROMOTE, await_closed, site, start_sites  # noqa: F401
from tidecast import Client, Discarded, Error, Refused, Write

pytestmark = NEEDS_ROOT

ADD = Write().put_default_int("n", 0).add("n", 0, 1)


@pytest.fixture
def sites(start_sites):  # noqa: F811
    """Also gives one replica's address at each site, the warm one first."""
    live, warm, link = start_sites()
    live.client().declare("n INT", "java INT")
    return live, warm, link, [warm.address(5), live.address(5)]


def connect(servers, name):
    return Client(servers, name=name, silence=10, timeout=60)


def count(client, key="n"):
    def attempt():
        try:
            return client.read_fields(key).fields
        except Refused:
            return None

    return eventually(attempt)[0]


def test_python_follows_switches_and_doubles_nothing(sites):
    live, warm, _, servers = sites
    writer, reader, done = connect(servers, "desk"), connect(servers, ""), threading.Event()

    def write():
        outcomes = []
        while not done.is_set():
            outcomes += writer.write_all([ADD] * 20)
        return outcomes

    writer.write(ADD)
    with ThreadPoolExecutor() as pool:
        writing = pool.submit(write)
        try:
            for lab in (live, warm, live):
                site(lab, "switch")
                before = count(reader)
                eventually(lambda: writing.done() or count(reader) > before + 40)
        finally:
            done.set()
    outcomes = writing.result()
    assert all(outcomes) and count(writer) == 1 + len(outcomes)
    assert writer.wait_remote(outcomes[-1].sequence, 30)


def test_after_a_promotion_only_the_clients_that_lost_a_write_stop(sites, tmp_path):
    old, new, link, servers = sites
    lucky, unlucky, guarded = clients = [connect(servers, name) for name in ("lucky", "unlucky", "guarded")]
    with subprocess.Popen([*build_java(tmp_path, "Traveller"), *servers], env=WITH_LIBRARY, text=True,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as java:
        def java_adds(wait_ms):
            print(wait_ms, file=java.stdin, flush=True)
            return java.stdout.readline().strip()

        assert java_adds(30_000) == "true"
        assert all(client.wait_remote(client.write(ADD), 30) for client in clients)
        link("cut")
        lost = unlucky.write(ADD)
        assert not any(guarded.write_all([Write().at_most("n", 0, 0)]))
        assert not unlucky.wait_remote(lost, 0.1) and java_adds(100) == "false"
        site(new, *PROMOTE)
        link("heal")
        await_closed(old, "yielded")
        assert java_adds(0) == "discarded"

    number = lucky.write(ADD)
    for client in (unlucky, guarded, unlucky):
        with pytest.raises(Discarded):
            client.submit(ADD)
            client.next()
    with pytest.raises(Discarded):
        lucky.wait_remote(lost, 30)
    with pytest.raises(Error, match="ALONE"):
        lucky.wait_remote(number, 30)
    assert connect(servers, "unlucky").last_request() == 1
    assert (count(lucky), count(lucky, "java")) == (4, 1)


def test_a_client_that_forgets_its_name_is_still_told_of_its_lost_write(sites):
    old, new, link, servers = sites
    early, late = clients = [connect(servers, name) for name in ("early", "late")]
    assert all(client.wait_remote(client.write(ADD), 30) for client in clients)
    link("cut")
    assert all(client.write(ADD) for client in clients)
    early.forget()
    old.run("power", "off")
    site(new, *PROMOTE)
    with pytest.raises(Discarded):
        late.forget()
    with pytest.raises(Discarded):
        early.write(ADD)
