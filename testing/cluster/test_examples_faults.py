"""The examples, which users copy, under the faults that the libraries are tested with."""
import sys

import pytest

from cluster import STEADY, VOTERS
from harness import NEEDS_ROOT, TIDECAST, eventually, run
from operating import BRISK
from relay import Relay
from resp_client import int64
from test_bindings import ROOT, WITH_LIBRARY
from test_bulk import MARKER
from test_clients import open_accounts, spawn  # noqa: F401 (a fixture)
from test_old_copies import copy_folders, put_back, put_witnessed
from test_sites import PROMOTE, site, start_sites  # noqa: F401 (a fixture)
from test_unfinished_import import import_half

PATIENT = {"clients.patience": "20s"}  # For the one read with which a gateway starts.


@pytest.fixture
def lab(start_lab):
    return start_lab(6, settings={**STEADY, **PATIENT})


@pytest.fixture(scope="module")
def programs(tmp_path_factory):
    folder = tmp_path_factory.mktemp("examples")
    run("cmake", "--install", TIDECAST.parent / "clients/cpp", "--prefix", folder)
    for source in ("clients/examples/risk_check.cpp", "testing/cluster/clients/orders.cpp"):
        run("g++", "-std=c++20", "-I", folder / "include", ROOT / source, folder / "lib/libtidecast.a",
            "-lssl", "-lcrypto", "-o", folder / (ROOT / source).stem)
    return folder


def open_account(lab, limit):
    lab.client().declare("slice:?:? amount INT run INT", "order:?:? open INT filled INT")
    lab.converge(open_accounts(lab.client(), {7: limit}))


def answer(program, line):
    program.stdin.write(f"{line}\n")
    program.stdin.flush()
    return program.stdout.readline().strip()


def set_limit(lab, limit):
    lab.converge(lab.client().call("PATCHINT", "account:7", "limit", limit))


def test_they_fall_back_while_their_node_is_down(lab, programs, spawn):  # noqa: F811
    open_account(lab, 1000)
    desk = spawn(programs / "risk_check", table := lab.node(5)["table"], lab.address(6), "desk")
    gateway = spawn(programs / "orders", lab.address(6), table, "east", 100)
    for fault in ("partition", "kill"):
        lab.run(fault, 5)
        eventually(lambda: answer(desk, "7 1") == "APPROVE")
        eventually(lambda: answer(gateway, 1) == "APPROVE")
    set_limit(lab, 0)
    assert answer(desk, "7 1").startswith("BLOCK") and answer(gateway, 1) == "BLOCK"


def test_they_approve_nothing_beside_a_witness(start_lab, programs, spawn, tmp_path):  # noqa: F811
    lab = start_lab(5, settings={**BRISK, **PATIENT})
    open_account(lab, 1000)
    lab.run("stop", "voters")
    copies = copy_folders(lab, VOTERS, tmp_path)
    lab.run("start", "voters")
    lab.run("wait", "all")
    eventually(lambda: lab.client().call("PATCHINT", "account:7", "limit", 0))
    put_witnessed(lab, 0)
    lab.run("partition", 5)
    lab.run("kill", "voters")
    put_back(lab, copies)
    lab.run("start", "voters")
    lab.run("wait", "voters")
    lab.run("heal")
    eventually(lambda: "acknowledged" in lab.info(5)["trouble"])

    desk = spawn(programs / "risk_check", table := lab.node(5)["table"], lab.address(0), "desk")
    gateway = spawn(programs / "orders", lab.address(0), table, "east", 100)
    assert answer(desk, "7 1").startswith("BLOCK refused") and answer(gateway, 1) == "BLOCK"


@NEEDS_ROOT
def test_a_gateway_ends_once_a_promotion_has_lost_its_slice(start_sites, programs, spawn):  # noqa: F811
    live, warm, link = start_sites(settings={**STEADY, **PATIENT})
    open_account(live, 10_000)
    with Relay(live.node(live.primary())["port"]) as address:
        gateway = spawn(programs / "orders", address.address, warm.node(5)["table"], "east", 9000)
        assert answer(gateway, 0) == "BLOCK"
        eventually(lambda: live.client().call("WAITREMOTE", live.client().call("PUT", "k", "v"), 1000))
        link("cut")
        answer(gateway, 100)
        assert live.read(live.primary(), "account:7")[1] == int64(10_000, 9100)
        live.run("power", "off")
        site(warm, *PROMOTE)
        address.port = warm.node(warm.primary())["port"]
        warm.read(5, "k", after=eventually(lambda: warm.client().call("PUT", "k", "w")))
        assert eventually(lambda: (said := answer(gateway, 1000)) != "BLOCK" and said).startswith(
            "ENDED the other site was promoted")


def test_a_gateway_gives_its_slice_back_though_its_orders_are_too_large(lab, programs, spawn):  # noqa: F811
    open_account(lab, 100_000)
    gateway = spawn(programs / "orders", lab.address(0), lab.node(5)["table"], "east", 2000)
    eventually(lambda: answer(gateway, 10) == "APPROVE")
    set_limit(lab, 1500)
    eventually(lambda: answer(gateway, 2500) == "BLOCK"
               and lab.read(lab.primary(), "account:7")[1] == int64(1500, 10), 20)


def test_the_position_keeper_skips_nothing_after_starts_that_failed(lab, tmp_path):
    def keep():
        return run(sys.executable, "-B", ROOT / "clients/examples/position_keeper.py", lab.address(5),
                   "keeper", tmp_path / "fills", env=WITH_LIBRARY, check=False)

    (tmp_path / "fills").write_text("7 ES 1\n7 ES 10\n7 ES 100\n")
    import_half(lab)
    assert all("importing" in keep().stderr for _ in range(2))
    lab.converge(lab.client().call("REMOVE", MARKER))
    assert keep().returncode == 0 and lab.read(lab.primary(), "position:7:ES")[1] == int64(111)
