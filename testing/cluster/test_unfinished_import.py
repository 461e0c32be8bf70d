"""While an import is unfinished, no interface takes a key that it has not reached for absent."""
import pytest

from harness import eventually
from resp_client import ReplyError, int64
from test_bulk import MARKER, changes, on, refusal, restore_all, whole
from test_metrics import scrape
from tidecast import Client, Reader, Refused, Status, Write

HALF = "key,value_int64\nlimit:42,1000\n"
RESERVE = "DEFAULTINT exposure:42 0 ADD exposure:42 0 250 ATMOSTKEY exposure:42 0 limit:42 0".split()


def import_half(lab):
    on(lab, "layout", "declare", "limit:? INT", "exposure:? INT")
    stopped = on(lab, "import", "-", "--rows", 2, input=HALF, check=False)
    assert stopped.returncode == 1
    lab.converge()
    return stopped.stderr


def reserve(lab, request):
    try:
        return lab.client().call(*lab.client().once("desk", request), *RESERVE)
    except ReplyError as error:
        return str(error)


def test_a_serving_cluster_refuses_only_missing_keys_until_the_import_is_abandoned(lab):
    lab.client().call("PUT", "earlier", "kept")
    said = import_half(lab)
    assert reserve(lab, 1) == "GUARD 1 importing"
    assert "refuses missing keys" in said and f"REMOVE {MARKER}" in on(lab, "status", "--json").stdout
    for node in (lab.primary(), 6):
        client = lab.client(node, patience=10)
        assert client.call("READ", "earlier", "limit:42")[1:] == [b"kept", int64(1000)]
        for command in ("READ limit:42 exposure:42", "READINT exposure:42 0", "READRANGE exposure:42 0 8",
                        "READAFTER 1 exposure:42", "LIST exposure: 0"):
            with pytest.raises(ReplyError, match="STALE importing"):
                client.call(*command.split())
    with Client([lab.address(6)], name="gateway", patience=10) as library:
        for source in (library, Reader(lab.node(6)["table"], patience=10)):
            assert source.read("earlier").values == [b"kept"]
            with pytest.raises(Refused, match="importing"):
                source.read("exposure:42")
        [outcome] = library.write_all([Write().absent("blocked:42").put("order:1", "x")])
        assert (outcome.status, outcome.reason) == (Status.GUARD_FAILED, "importing")
    assert "import is unfinished" in refusal(lab, "export", "-", "--prefix", "exposure:")
    assert "limit:42" in on(lab, "export", "-", "--prefix", "limit:", "--half-loaded").stdout

    abandoned = lab.client().call("REMOVE", MARKER)
    assert lab.read(6, "exposure:42", after=abandoned)[1] is None
    assert reserve(lab, 2) == abandoned + 1
    assert "import" not in on(lab, "status").stdout


def test_an_import_of_a_prefix_holds_up_only_that_prefix(lab, tmp_path):
    on(lab, "layout", "declare", "limit:? INT", "exposure:? INT")
    stray = tmp_path / "stray.csv"
    stray.write_text(HALF + "exposure:42,1\n")
    assert "does not start with" in refusal(lab, "import", stray, "--rows", 2, "--prefix", "limit:")
    assert lab.client().call("READ", MARKER)[1] is None

    half = ("import", "-", "--rows", 2)
    assert on(lab, *half, "--prefix", "limit:", input=HALF, check=False).returncode == 1
    lab.run("kill", lab.primary())
    eventually(lambda: isinstance(reserve(lab, 1), int))
    with pytest.raises(ReplyError, match="GUARD 1 importing"):
        lab.client().call(*lab.client().once("desk", 2), "ABSENT", "limit:43")
    reader = Reader(lab.node(6)["table"], patience=10)
    assert reader.read("halt").values == [None]
    with pytest.raises(Refused, match="importing"):
        reader.read("halt", "limit:43")

    rest = HALF + "limit:43,5\n"
    assert 'begun with --prefix "limit:"' in on(lab, *half, input=rest, check=False).stderr
    assert "Resumed" in on(lab, *half, "--prefix", "limit:", input=rest).stdout
    assert lab.client().call(*lab.client().once("desk", 3), "ABSENT", "limit:44")


def test_the_refusal_outlasts_a_fail_over_and_a_restore_until_the_import_is_resumed(lab, tmp_path):
    import_half(lab)
    lab.run("kill", lab.primary())
    eventually(lambda: reserve(lab, 1) == "GUARD 1 importing")
    eventually(lambda: on(lab, "backup", tmp_path / "backup", check=False).returncode == 0)
    restore_all(lab, tmp_path / "backup")
    eventually(lambda: reserve(lab, 2) == "GUARD 1 importing")
    lab.converge()
    with pytest.raises(ReplyError, match="STALE importing"):
        lab.client(6, patience=10).call("READ", "exposure:42")
    assert "Resumed" in on(lab, "import", "-", "--rows", 2, input=HALF + "exposure:42,1000\n").stdout
    assert reserve(lab, 3) == "GUARD 3 limit"


def test_a_copy_of_the_rows_that_came_does_not_finish_an_import(lab, tmp_path):
    import_half(lab)
    (tmp_path / "copy.csv").write_text(HALF)
    for request in (1, 2):
        assert "resumes has 2 rows, and it has 1" in refusal(lab, "import", *whole(tmp_path / "copy.csv"))
        assert reserve(lab, request) == "GUARD 1 importing"
    assert "now finished" in on(lab, "import", tmp_path / "copy.csv", "--rows", 1).stdout


def test_an_import_that_stops_before_its_first_row_changes_nothing(lab, tmp_path):
    import_half(lab)
    client, large = lab.client(), "v" * 200_000
    with pytest.raises(ReplyError, match="FULL"):
        for key in range(1000):
            client.call("PUT", key, large)
    (tmp_path / "large.csv").write_text(f"key,value\nlarge,{large}{large[:50_000]}\n")
    assert "the table is full" in refusal(lab, "import", *whole(tmp_path / "large.csv"), "--restart")
    (tmp_path / "other.csv").write_text("key,value\n0,small\n")
    assert "is another file" in refusal(lab, "import", *whole(tmp_path / "other.csv"))
    assert reserve(lab, 1) == "GUARD 1 importing"


def test_a_small_import_is_never_unfinished(lab):
    first = lab.client().call("LAYOUT", "limit:?", "INT")
    on(lab, "import", "-", "--rows", 1, input=HALF)
    written = str(changes(lab, first))
    assert "limit:42" in written and "loading" not in written


def test_the_metric_shows_it_even_on_a_node_that_refuses_reads(lab):
    assert scrape(lab, 6)["tidecast_importing"] == 0
    import_half(lab)
    lab.run("partition", 6)
    eventually(lambda: not lab.info(6)["serving"])
    assert scrape(lab, 6)["tidecast_importing"] == scrape(lab, lab.primary())["tidecast_importing"] == 1
    lab.client().call("REMOVE", MARKER)
    assert scrape(lab, lab.primary())["tidecast_importing"] == 0
