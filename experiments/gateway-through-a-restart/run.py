"""usage, as root on two cores: run.py FOLDER. Restarts the node of a real-time gateway, in a lab there."""
import os
import subprocess
import sys
from pathlib import Path

HERE = Path(__file__).resolve().parent
sys.path.insert(0, str(HERE.parents[1] / "testing/cluster"))
from harness import TIDECAST, Lab, comes_true, eventually, run  # noqa: E402


def mebibytes_held(pid: int) -> int:
    spans = (line.split()[0].split("-") for line in open(f"/proc/{pid}/maps") if "memfd:" in line)
    return sum(int(end, 16) - int(start, 16) for start, end in spans) >> 20


folder, build = Path(sys.argv[1]).resolve(), TIDECAST.parent
folder.mkdir(exist_ok=True)
run("cc", "-O1", f"-I{HERE.parents[1]}/include", HERE / "gateway.c", f"-L{build}", f"-Wl,-rpath,{build}",
    "-ltidecast_c", "-o", folder / "gateway")
others, own = sorted(os.sched_getaffinity(0))[:2]
os.sched_setaffinity(0, {others})
lab = Lab(folder / "lab")
lab.up(5, "--set", "5:memory=1GiB")
try:
    lab.converge(eventually(lambda: lab.client().call("PUT", "k", "v")))
    words = ["taskset", "-c", f"{others},{own}", folder / "gateway", lab.node(5)["table"], str(own)]
    with subprocess.Popen(words, stdout=subprocess.PIPE, text=True) as gateway:
        assert gateway.stdout
        print(gateway.stdout.readline() + gateway.stdout.readline(), end="")
        lab.run("stop", 5)
        comes_true(lambda: mebibytes_held(gateway.pid) == 0, 3)
        print(f"{mebibytes_held(gateway.pid)} MiB held after the stop")
        lab.run("start", 5)
        lab.read(5, "k")
        print(gateway.stdout.readline(), end="")
        gateway.terminate()
        print(gateway.stdout.read(), end="")
finally:
    lab.down()
