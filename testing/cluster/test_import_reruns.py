"""Running a stopped import again undoes no later write, and `Imported` means that every row was put."""
import os
import re
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest

from harness import NEEDS_ROOT, eventually, open_bug, tidecast
from test_bulk import MARKER, on, refusal, spawn, whole, write_book  # noqa: F401 (fixture)
from test_sites import PROMOTE, put_at_both, site, start_sites  # noqa: F401 (fixture)

ROWS = ["key,value\n", "exposure,0\n", "b,2\n", "c,3\n", "d,4\n"]
PIPED = ("import", "-", "--rows", 4)
WRITE_TO_STDOUT = "1 0x1 "


def value_of(lab, key):
    return lab.read(lab.primary(), key)[1]


@contextmanager
def full_pipe():
    """An import that prints to it has loaded its rows, and cannot report."""
    read_end, write_end = os.pipe()
    os.set_blocking(write_end, False)
    with open(read_end) as printed, open(write_end, "w") as output:
        with suppress(BlockingIOError):
            while True:
                os.write(write_end, bytes(4096))
        os.set_blocking(write_end, True)
        yield output, printed


def await_the_report(process):
    eventually(lambda: Path(f"/proc/{process.pid}/syscall").read_text().startswith(WRITE_TO_STDOUT))


def kill_before_the_report(start, *arguments):
    with full_pipe() as (output, _):
        process = start("import", *arguments, stdout=output)
        await_the_report(process)
        process.kill()
        process.wait()


def test_a_restart_that_stopped_is_resumed_by_the_same_command(lab):
    refusal(lab, *PIPED, input="key,value\nwrong,file\n")
    assert "--restart" in refusal(lab, *PIPED, input="".join(ROWS))
    refusal(lab, *PIPED, "--restart", input="".join(ROWS[:2]))
    lab.converge(lab.client().call("PUT", "exposure", 900))
    for rows, flags in ((3, ["--restart"]), (4, [])):
        assert "cut short" in refusal(lab, *PIPED, *flags, input="".join(ROWS[:rows]))
    assert "Resumed after row 3." in on(lab, *PIPED, "--restart", input="".join(ROWS)).stdout
    assert [value_of(lab, key) for key in ("exposure", "d")] == [b"900", b"4"]


def test_a_restart_that_stopped_is_replaced_once_by_naming_it(lab):
    refusal(lab, *PIPED, "--restart", input="key,value\nwrong,file\n")
    advised = re.search(r"--replace \w+", refusal(lab, *PIPED, "--restart", input="".join(ROWS)))[0].split()
    assert "cut short" in refusal(lab, *PIPED, *advised, input="".join(ROWS[:2]))
    lab.converge(lab.client().call("PUT", "exposure", 900))
    assert "Resumed after row 1." in on(lab, *PIPED, *advised, input="".join(ROWS)).stdout
    assert [value_of(lab, key) for key in ("exposure", "d")] == [b"900", b"4"]


@pytest.mark.parametrize("stop, go_on", [("kill", "start"), ("pause", "resume")])
def test_an_outage_at_the_report_misleads_no_later_run(lab, tmp_path, spawn, stop, go_on):  # noqa: F811
    """Paused voters release the run's name late, and killed ones never do."""
    write_book(file := tmp_path / "book.csv", 3)
    with full_pipe() as (output, printed):
        process = spawn("import", *whole(file), "--restart", "--server", lab.address(5), stdout=output)
        await_the_report(process)
        lab.run(stop, "voters")
        output.close()
        assert "Imported 3 rows" in printed.read()
    assert "again" not in process.stderr.read() and process.wait() == 0
    lab.run(go_on, "voters")
    lab.converge(eventually(lambda: lab.client().call("PUT", "account:1", "traded")))
    again = on(lab, "import", *whole(file), "--restart", check=False)
    assert (again.returncode, value_of(lab, "account:1")) in [(3, b"traded"), (0, b"v1")]


@pytest.mark.parametrize("run", ["0000000a", "0000000b"])
def test_restart_does_not_guess_how_an_earlier_release_began_its_import(lab, run):
    refusal(lab, *PIPED, input="".join(ROWS[:2]))
    older = re.sub(rb"run=\w+", b"run=" + run.encode(), value_of(lab, MARKER).removesuffix(b" restart=no"))
    client = lab.client()
    lab.converge(client.call(*client.once(f"import-{run}", 1), "PUT", MARKER, older, "PUT", "exposure", 900))
    assert f"--replace {run}" in refusal(lab, *PIPED, "--restart", input="".join(ROWS))
    assert "cut short" in refusal(lab, *PIPED, input="".join(ROWS[:3]))
    advised = re.search(r"--replace \w+", refusal(lab, *PIPED, "--restart", input="".join(ROWS)))[0].split()
    assert [value_of(lab, key) for key in ("exposure", "b")] == [b"900", b"2"]
    assert "Resumed" not in on(lab, *PIPED, *advised, input="".join(ROWS)).stdout
    assert value_of(lab, "exposure") == b"0"


def forget_the_run(lab):
    name = b"import-" + re.search(rb"run=(\w+)", value_of(lab, MARKER))[1]
    lab.converge(lab.client().call("WRITE", "FORGET", name))


def test_an_import_whose_receipts_were_forgotten_is_not_resumed(lab):
    refusal(lab, *PIPED, input="".join(ROWS[:2]))
    forget_the_run(lab)
    assert "its name was forgotten" in refusal(lab, *PIPED, input="".join(ROWS))
    assert "Imported 4 rows" in on(lab, *PIPED, "--restart", input="".join(ROWS)).stdout


def test_a_forgotten_name_does_not_pass_for_a_report(lab):
    on(lab, *PIPED, input="".join(ROWS))
    cluster = rb"\g<0> cluster=" + str(lab.info(5)["cluster_id"]).encode()
    unreported = re.sub(rb"digest=\w+", cluster, value_of(lab, MARKER))
    lab.converge(lab.client().call("WRITE", "PUT", MARKER, unreported, "PUT", "exposure", 900))
    assert on(lab, *PIPED, input="".join(ROWS), check=False).returncode == 3
    assert value_of(lab, "exposure") == b"900"


@pytest.mark.parametrize("flags", [(), ("--restart",)], ids=["plain", "restart"])
def test_a_run_whose_report_was_lost_is_not_repeated(lab, tmp_path, spawn, flags):  # noqa: F811
    def print_to_a_full_disk(start, *arguments):
        with open("/dev/full", "w") as full:
            process = start("import", *arguments, stdout=full)
        assert "The import is whole" in process.stderr.read() and process.wait() == 1

    for rows, lose_the_report in enumerate((print_to_a_full_disk, kill_before_the_report), 3):
        write_book(file := tmp_path / "book.csv", rows)
        lose_the_report(spawn, *whole(file), *flags, "--server", lab.address(5))
        forget_the_run(lab)
        lab.converge(lab.client().call("PUT", "account:1", "traded"))
        again = on(lab, "import", *whole(file), *flags, check=False)
        assert (again.returncode, value_of(lab, "account:1")) == (3, b"traded")
    advised = again.stderr.split("give ")[-1].split()
    assert "Imported 4 rows" in on(lab, "import", *whole(file), *advised).stdout
    assert value_of(lab, "account:1") == b"v1"


def test_rows_that_were_imported_are_put_again_only_on_request(lab, tmp_path):
    """A report in a pipe's buffer may reach nobody, and other imports may come before the rerun."""
    write_book(file := tmp_path / "book.csv", 300)
    write_book(other := tmp_path / "other.csv", 300, value="w")
    piped = {"input": file.read_text(), "check": False}
    on(lab, "import", *whole(file))
    assert "Imported 300 rows" in on(lab, "import", "-", "--rows", 300, input=other.read_text()).stdout
    assert [value_of(lab, key) for key in ("account:0", "account:299")] == [b"w0", b"w299"]
    on(lab, *PIPED, input="".join(ROWS))
    for again in (on(lab, "import", *whole(file), check=False),
                  on(lab, "import", "-", "--rows", 300, **piped),
                  on(lab, "import", "-", "--bytes", file.stat().st_size, **piped)):
        assert (again.returncode, again.stdout) == (3, "") and again.stderr.endswith("give --restart\n")
    assert value_of(lab, "account:1") == b"w1"
    for _ in range(2):
        assert "Imported 300 rows" in on(lab, "import", *whole(file), "--restart").stdout
        assert value_of(lab, "account:1") == b"v1"
        lab.client().call("PUT", "account:1", "traded")


def test_a_restart_that_has_not_reported_is_remembered_past_other_imports(lab, tmp_path, spawn):  # noqa: F811
    write_book(file := tmp_path / "book.csv", 3)
    kill_before_the_report(spawn, *whole(file), "--restart", "--server", lab.address(5))
    lab.converge(lab.client().call("PUT", "account:1", "traded"))
    on(lab, *PIPED, input="".join(ROWS))
    again = on(lab, "import", *whole(file), "--restart", check=False)
    assert (again.returncode, value_of(lab, "account:1")) == (3, b"traded")
    for flags in (again.stderr.split("give ")[-1].split(), ["--restart"]):
        assert "Imported 3 rows" in on(lab, "import", *whole(file), *flags).stdout


@pytest.mark.parametrize("flags", [(), ("--restart",)], ids=["plain", "restart"])
def test_a_finished_import_does_not_resume_another_that_starts_alike(lab, flags):
    today = ("import", "-", "--rows", 5, *flags)
    on(lab, *PIPED, *flags, input="".join(ROWS))
    refusal(lab, *today, input="".join(ROWS[:2]))
    lab.converge(lab.client().call("PUT", "d", "traded"))
    assert "is of another" in refusal(lab, *PIPED, *flags, input="".join(ROWS))
    assert value_of(lab, "d") == b"traded" and value_of(lab, MARKER).startswith(b"loading")
    assert "Resumed after row 1." in on(lab, *today, input="".join(ROWS) + "e,5\n").stdout


def stop_part_way(lab, spawn, file):  # noqa: F811
    process = spawn("import", *whole(file), "--rate", 2, "--server", lab.address(5))
    eventually(lambda: (value_of(lab, MARKER) or b"").startswith(b"loading"))
    process.kill()
    process.wait()
    lab.converge(lab.client().call("PUT", "after", "its last write"))


@pytest.mark.parametrize("flags", [(), ("--restart",)], ids=["resumed", "replaced"])
def test_a_stopped_file_is_not_put_again_once_another_has_taken_its_place(lab, tmp_path, spawn,  # noqa: F811
                                                                          flags):
    write_book(file := tmp_path / "book.csv", 300)
    (other := tmp_path / "other.csv").write_text(file.read_text().replace("v299", "w299"))
    stop_part_way(lab, spawn, file)
    on(lab, "import", *whole(other), *flags)
    lab.converge(lab.client().call("PUT", "account:0", "traded"))
    assert refusal(lab, "import", *whole(file)).endswith("give --restart\n")
    assert value_of(lab, "account:0") == b"traded"
    assert "Imported 300 rows" in on(lab, "import", *whole(file), "--restart").stdout


@pytest.mark.parametrize("is_piped", [False, True], ids=["file", "pipe"])
def test_an_input_that_resumed_another_and_stopped_is_remembered_too(lab, tmp_path, spawn,  # noqa: F811
                                                                     is_piped):
    def start_corrected(*flags):
        with corrected.open() as rows:
            return spawn("import", "-" if is_piped else corrected, "--rows", 300, *flags,
                         "--server", lab.address(5), stdin=rows)

    write_book(file := tmp_path / "book.csv", 300)
    (corrected := tmp_path / "corrected.csv").write_text(file.read_text().replace("v299", "w299"))
    (other := tmp_path / "other.csv").write_text("key,value\nother,1\n")
    stop_part_way(lab, spawn, file)
    stopped = value_of(lab, MARKER).split()[1]
    resumed = start_corrected("--rate", 1)
    eventually(lambda: value_of(lab, MARKER).split()[1] != stopped)
    resumed.kill()
    resumed.wait()
    lab.converge(lab.client().call("PUT", "after", "its last write"))
    on(lab, "import", *whole(other), "--restart")
    lab.converge(lab.client().call("PUT", "account:0", "traded"))
    assert start_corrected().stderr.read().endswith("give --restart\n")
    assert refusal(lab, "import", *whole(file)).endswith("give --restart\n")
    assert value_of(lab, "account:0") == b"traded"


def test_a_stopped_pipe_is_not_put_again_once_another_has_taken_its_place(lab, tmp_path):
    (file := tmp_path / "rows.csv").write_text("".join(ROWS))
    refusal(lab, *PIPED, input="".join(ROWS[:3]))
    on(lab, "import", "-", "--rows", 3, "--restart", input="key,value\nx,1\ny,2\nz,3\n")
    on(lab, "import", "-", "--rows", 3, input="key,value\nu,4\nv,5\nw,6\n")
    assert [value_of(lab, key) for key in "xyzuvw"] == [b"%d" % n for n in range(1, 7)]
    lab.converge(lab.client().call("PUT", "exposure", 900))
    assert "the first rows" in refusal(lab, *PIPED, input="".join(ROWS))
    assert "the first rows" in refusal(lab, "import", *whole(file))
    assert value_of(lab, "exposure") == b"900"
    assert "Imported 4 rows" in on(lab, *PIPED, "--restart", input="".join(ROWS)).stdout
    assert [value_of(lab, key) for key in ("exposure", "b", "c", "d")] == [b"0", b"2", b"3", b"4"]


def test_a_repeated_import_that_stopped_is_resumed(lab, tmp_path, spawn):  # noqa: F811
    write_book(file := tmp_path / "book.csv", 300)
    on(lab, "import", *whole(file))
    stop_part_way(lab, lambda *words: spawn(*words, "--restart"), file)
    lab.converge(lab.client().call("PUT", "account:0", "traded"))
    assert "Resumed" in on(lab, "import", *whole(file)).stdout
    assert value_of(lab, "account:0") == b"traded"


def test_a_pipe_of_wide_records_is_one_write_only_if_it_is_small(lab):
    on(lab, "layout", "declare", "doc:? id INT notes TEXT 16000")
    for rows, note, length in ((100, 400, "--rows"), (500, 5, "--bytes")):
        text = "key,id,notes\n" + "".join(f"doc:{i},{i},{'n' * note}\n" for i in range(rows))
        done = on(lab, "import", "-", length, rows if length == "--rows" else len(text), input=text)
        assert f"Imported {rows} rows" in done.stdout
        assert all(value_of(lab, f"doc:{i}").count(b"n" * note) == 1 for i in (0, 50, rows - 1))


def test_a_marker_of_a_later_release_is_not_overrun(lab):
    refusal(lab, *PIPED, "--restart", input="".join(ROWS[:2]))
    assert re.fullmatch(rb"loading run=\w{8} rows=1 digest=\w{16} expected=4 restart=yes",
                        value_of(lab, MARKER))
    lab.converge(lab.client().call("PUT", MARKER, value_of(lab, MARKER) + b" later=1"))
    assert "the release that began it" in refusal(lab, *PIPED, input="".join(ROWS))


@NEEDS_ROOT
@pytest.mark.parametrize("move", [None, ("switch",), PROMOTE], ids=["none", "switch", "promotion"])
def test_a_rerun_at_either_site_undoes_nothing(start_sites, tmp_path, spawn, move):  # noqa: F811
    live, warm, _ = start_sites()
    write_book(file := tmp_path / "book.csv", 3)
    kill_before_the_report(spawn, *whole(file), "--server", f"{warm.address(0)},{live.address(5)}")
    put_at_both(live, "account:1", "traded")
    if move == PROMOTE:
        live.run("kill", "all")
    if move:
        site(warm if move == PROMOTE else live, *move)
    serving = warm if move else live
    serving.read(5, MARKER)
    both = f"{(live if move else warm).address(0)},{serving.address(5)}"
    for servers in (serving.address(5), both):
        assert tidecast("import", *whole(file), "--server", servers, check=False).returncode == 3
    assert value_of(serving, "account:1") == b"traded"
    assert "Imported 3 rows" in tidecast("import", *whole(file), "--restart", "--server", both).stdout


def test_a_file_with_a_key_that_its_user_may_not_change_stores_nothing(start_lab, tmp_path):
    for name, text in (("users", "ops admin o-8e03a6c55d\nloader write l-71b4e9f280 "
                                 "write=account:* write=tidecast:import name=import-*\n"),
                       ("password", "l-71b4e9f280\n")):
        (tmp_path / name).touch(0o600)
        (tmp_path / name).write_text(text)
    lab = start_lab(4, settings={"clients.passwords_file": tmp_path / "users"})
    write_book(file := tmp_path / "book.csv", 1000)
    command = ("import", *whole(file), "--server", lab.address(0), "--user", "loader",
               "--password-file", tmp_path / "password")
    good = file.read_text()
    file.write_text(good + "acount:1000,v\n")
    assert 'csv:1002: this user may not change "acount:1000"' in tidecast(*command, check=False).stderr
    client = lab.client(0)
    client.call("AUTH", "ops", "o-8e03a6c55d")
    assert eventually(lambda: client.call("READ", "account:0", MARKER))[1:] == [None, None]
    file.write_text(good)
    assert "Imported 1000 rows" in tidecast(*command).stdout


def test_an_import_is_remembered_through_one_by_the_release_before(lab, tmp_path):
    write_book(first := tmp_path / "first.csv", 300)
    write_book(second := tmp_path / "second.csv", 1)
    tidecast("import", *whole(first), "--server", lab.address(0))
    lab.client().call("PUT", "account:2", "traded")
    tidecast("import", *whole(second), "--server", lab.address(0))
    marker, listed, _ = value_of(lab, MARKER).partition(b" earlier=")
    assert listed
    lab.client().call("PUT", MARKER, marker)  # 0.9.0 leaves no list.
    tidecast("import", *whole(first), "--server", lab.address(0), check=False)
    kept = value_of(lab, "account:2")
    with open_bug("K2421"):
        assert kept == b"traded"
