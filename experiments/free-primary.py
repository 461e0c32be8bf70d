"""usage: free-primary.py TIDECAST 'LAB OPTIONS' 'BENCH OPTIONS'

Times a primary that decides nothing (free-primary.patch) among stand-ins. It checks no answer.
With REPEAT=1 the primary submits each full batch again for ever, so it needs no clients' cores.
PERF names a file for a profile of the primary's and one standby's own threads.
"""
import json, os, socket, statistics, subprocess as sp, sys, tempfile, time

tidecast, lab_options, bench_options = sys.argv[1:]
lab = tempfile.mkdtemp(dir=os.environ.get("TMPDIR", "/var/tmp")) + "/lab"


def info(node):
    with socket.create_connection((node["host"], node["port"])) as connection:
        connection.sendall(b"*1\r\n$4\r\nINFO\r\n")
        file = connection.makefile("rb")
        lines = file.read(int(file.readline()[1:])).decode().split("\r\n")
    return {name: int(value) for name, _, value in (line.partition(":") for line in lines) if value.isdigit()}


sp.run(f"exec {tidecast} lab up --dir {lab} --owner {os.getpid()} --stand-ins 1-4 --replicas 4 --memory 256MiB "
       f"--set timers.election=200ms {lab_options}", shell=True, check=True, stdout=sp.DEVNULL,
       env={**os.environ, "FREE": "1"})
nodes = json.loads(sp.check_output(f"{tidecast} lab status --dir {lab} --json", shell=True))["nodes"][:2]
for node in os.environ.get("STOP", "").split():
    sp.run(f"{tidecast} lab stop --dir {lab} {node}", shell=True, stdout=sp.DEVNULL)
bench = sp.Popen(f"exec {tidecast} bench --dir {lab} --seconds 30 --keys 10000 --reads 0 {bench_options}", shell=True)
try:
    while info(nodes[0])["applied_seq"] < 50000 and bench.poll() is None:
        time.sleep(.02)
    time.sleep(.7)
    if "REPEAT" in os.environ:
        bench.send_signal(19)
    rows = []
    for _ in range(9):
        began, before = time.monotonic(), [info(node) for node in nodes]
        time.sleep(.15)
        seconds, after = time.monotonic() - began, [info(node) for node in nodes]
        rise = lambda field, at=0: after[at].get(field, 0) - before[at].get(field, 0)
        writes = max(rise("applied_seq"), 1)
        row = {"M/s": writes / seconds / 1e6, "B": rise("bytes_sent") / writes, "/frame": writes / max(rise("frames_sent"), 1)}
        for name, stage, at in [("node", "node", 0), ("sealer", "sealer", 0), ("sender", "sender", 0), ("seq", "sequencer", 0),
                                ("clients", "clients", 0), ("standby", "node", 1), ("recv", "receiving", 1)]:
            row[name] = 1e3 * rise(f"{stage}_busy_us", at) / writes
        row["/turn"], row["/sturn"] = (writes / max(rise("node_busy_turns", at), 1) for at in (0, 1))
        row["nacks"] = rise("repair_requests_received")
        row.update({f"%{wait}": rise(f"waited_for_{wait}_us") / seconds / 1e4 for wait in ("standbys", "disks", "table", "replicas")})
        rows.append(row)
    middle = {name: statistics.median(row[name] for row in rows) for name in rows[0]}
    rates = [row["M/s"] for row in rows]
    print(f"{middle.pop('M/s'):.2f}M ({min(rates):.2f}-{max(rates):.2f})",
          *(f"{name}={value:.0f}" for name, value in middle.items() if value >= .5), flush=True)
    if "PERF" in os.environ:
        print("threads:", *(node["pid"] for node in nodes))
        sp.run(f"perf record -q -F 20000 -t {nodes[0]['pid']},{nodes[1]['pid']} -o {os.environ['PERF']} sleep 1", shell=True)
finally:
    bench.kill()
    sp.run(f"{tidecast} lab down --dir {lab}; rm -r {os.path.dirname(lab)}", shell=True, stdout=sp.DEVNULL)
