"""A command with several servers stays with the cluster of most, whenever a drill among them answers."""
import subprocess

from harness import TIDECAST, tidecast


def test_an_import_passes_over_a_drill_that_starts_meanwhile(start_lab):
    live, drill = start_lab(5, memory="8MiB"), start_lab(4, memory="8MiB")
    servers = ",".join([drill.address(0), *map(live.address, range(5))])
    drill.run("stop", "all")
    command = [TIDECAST, "import", "-", "--rows", "1", "--server", servers]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
                          text=True) as importer:
        # It reads more than a pipe holds only once it has chosen.
        importer.stdin.write("key,value\nlimit:7," + "n" * 200_000)
        importer.stdin.flush()
        drill.run("start", "all")
        drill.run("wait", "all")
        said = importer.communicate("\n")[0]
    assert importer.returncode == 0, said
    assert (live.read(5, "limit:7")[1], drill.read(0, "limit:7")[1]) == (b"n" * 200_000, None)


def test_a_handover_in_an_outage_leaves_a_drill_alone(start_lab):
    live, drill = start_lab(4, memory="8MiB"), start_lab(4, memory="8MiB")
    voters = [(live.primary() + step) % 5 for step in range(5)]
    for voter in reversed(voters[:3]):
        live.run("kill", voter)
    servers = ",".join([drill.address(0), *map(live.address, voters[3:])])
    done = tidecast("handover", "--server", servers, check=False)
    assert done.returncode != 0 and f"Asking through {drill.address(0)}" not in done.stderr
