"""Starts a lab sized to the machine, runs risk checks through five failures, and says what it measured."""
import argparse
import math
import os
import signal
import subprocess
import sys
import tempfile
import textwrap
import threading
import time
from pathlib import Path
from typing import NamedTuple

from tidecast_cli import Result, measure, tidecast

KEYS = 100_000
TRIALS = 3
PAUSE_MS = 300
SMALL_RING = 16
OVERFLOW_MS = 50
# At this rate the usual receive ring would hold so much of a pause that the primary would resend the rest.
FEW_WRITES = 30_000
# Each node handles every frame twice, so they get a core each.
MOST_ON_TWO_NETWORKS = 16
NOTABLE_REFUSALS = 0.02
WHOLE_WRITES, WHOLE_READS, WHOLE_REPLICAS = 1_500_000, 20_000_000, 64
LOAD_TRIES = 3


class Size(NamedTuple):
    least_cores: int
    replicas: int
    workload: str
    writes: int
    reads: int
    bound_ms: int = 1
    election_ms: int | None = None


# Slow writers replace whole records, so that a pause still misses more than the primary will resend.
# Nodes that share few cores wait milliseconds for one, and would refuse most reads at the usual bound.
# Whatever the bound, such a wait must not pass for a dead primary.
SIZES = [
    Size(32, 64, "fields", 500_000, 500_000),
    Size(24, 32, "fields", 500_000, 500_000),
    Size(16, 16, "fields", 500_000, 1_000_000),
    Size(8, 8, "records", 50_000, 200_000),
    Size(4, 6, "records", 30_000, 100_000, bound_ms=10, election_ms=250),
    Size(1, 5, "records", 25_000, 25_000, bound_ms=10, election_ms=250),
]


def usable_cores() -> list[int]:
    """A container may see more cores than its quota lets it spin on."""
    cores = sorted(os.sched_getaffinity(0))
    limit = Path("/sys/fs/cgroup/cpu.max")
    quota, period = limit.read_text().split() if limit.exists() else ("max", "")
    return cores if quota == "max" else cores[:math.ceil(int(quota) / int(period))]


def are_busy(cores: list[int]) -> bool:
    """Polling nodes that share their cores with other programs hardly move."""
    def idle_seconds() -> float:
        rows = {row[0]: row for row in map(str.split, Path("/proc/stat").read_text().splitlines())}
        idle_and_io_wait = (int(ticks) for core in cores for ticks in rows[f"cpu{core}"][4:6])
        return sum(idle_and_io_wait) / os.sysconf("SC_CLK_TCK")

    before = idle_seconds()
    time.sleep(1)
    return idle_seconds() - before < 0.85 * len(cores)


def heading(text: str) -> None:
    print(f"\033[1m{text}\033[0m" if sys.stdout.isatty() else text, flush=True)


def say(text: str) -> None:
    print(textwrap.fill(text, 100, initial_indent="   ", subsequent_indent="   "), flush=True)


def time_of(microseconds: float) -> str:
    return f"{microseconds:.0f} us" if microseconds < 1000 else f"{microseconds / 1000:,.1f} ms"


def median(event: Result, name: str) -> str:
    value = event[name]["median"]
    return time_of(value * 1000) if name.endswith("_ms") else f"{value:,}"


def median_lag(period: Result, start: str = "sequence") -> str:
    lag = period[f"{start}_to_serve_us"]
    return time_of(lag["p50"]) if lag else "not sampled"


def next_offer(offered: float, held: float) -> float:
    return offered if held >= 0.98 * offered else max(0.85 * held, 0.1 * offered)


class Demo:
    def __init__(self, folder: str, size: Size, seconds: float) -> None:
        self.folder, self.size, self.seconds = folder, size, seconds
        self.wrong_answers = 0
        self.options: list[object] = ["--memory", "64MiB", "--owner", os.getpid()]

    def lab(self, verb: str, *arguments: object) -> None:
        tidecast("lab", verb, "--dir", self.folder, *arguments)

    def replace_lab(self, replicas: int, *arguments: object) -> None:
        self.lab("down")
        self.lab("up", "--replicas", replicas, "--for-fail-over", *arguments, *self.options)

    def bench(self, seconds: float, *arguments: object, size: Size | None = None) -> Result:
        size = size or self.size
        result = measure("bench", "--dir", self.folder, "--workload", size.workload, "--keys", KEYS,
                         "--writes", size.writes, "--reads", size.reads, "--seconds", seconds, *arguments)
        self.wrong_answers += result["wrong_answers"]
        return result

    def stage(self, *event: object) -> Result:
        # Numbered writes let the traffic outlive an election that a stalled machine causes.
        result: Result = self.bench(self.seconds, "--repeat", TRIALS, "--event", *event)["event"]
        return result

    def writes_in(self, ms: int) -> int:
        return self.size.writes * ms // 1000

    def freeze_replica(self, ms: int) -> Result:
        # A busy machine may carry few writes in that time, so the pause lasts until it has carried them all.
        return self.stage("pause", "--event-for", f"{ms}ms", "--miss-writes", self.writes_in(ms))

    def start(self, cores: int, busy: bool) -> None:
        heading(f"Tidecast: a primary and {self.size.replicas} replicas on {cores} cores, "
                "joined by raw frames over virtual links")
        options = self.options
        options += ["--idle", "sleep"] if busy else []
        bound = self.size.bound_ms
        if busy:
            say(f"Other programs use these cores, so the lab is small. Its staleness bound is {bound} ms"
                f"{', not 1 ms' if bound > 1 else ''}.")
        elif bound > 1:
            say(f"Nodes take turns on these cores, so the staleness bound is {bound} ms here, and not 1 ms.")
        if bound > 1:
            options += ["--set", f"timers.staleness={bound}ms", "--set", f"timers.scale={bound}"]
        if self.size.election_ms:
            options += ["--set", f"timers.election={self.size.election_ms}ms"]
        if self.size.writes <= FEW_WRITES:
            options += ["--set", f"{self.size.replicas}:ring_frames=64"]
        self.lab("up", "--replicas", self.size.replicas, "--share-session", *options)
        say(f"{KEYS:,} records of 400 bytes. Each failure shows the median of {TRIALS} tries, "
            f"at {self.size.writes:,} writes/s.")

    def heaviest_run(self) -> Result:
        """Offers these replicas' share of the whole load, and then a little less than the machine held."""
        share = self.size.replicas / WHOLE_REPLICAS
        writes, reads = share * WHOLE_WRITES, share * WHOLE_READS
        for _ in range(LOAD_TRIES):
            size = self.size._replace(workload="fields", writes=math.ceil(writes), reads=math.ceil(reads))
            run = self.bench(2 * self.seconds, "--connections", 2, "--names", size=size)
            if run["kept_up"]:
                break
            writes, reads = next_offer(writes, run["writes_per_s"]), next_offer(reads, run["reads_per_s"])
        return run

    def calm(self) -> None:
        run = self.heaviest_run()
        heading(f"A busy day: {run['writes_per_s'] / WHOLE_WRITES:.0%} of the writes that Tidecast is meant "
                f"for, and {run['reads_per_s'] / WHOLE_READS:.0%} of the reads")
        lag, bound = run["send_to_serve_us"], time_of(run["run"]["staleness_us"])
        say(f"{run['writes_per_s']:,} writes/s, each synced on three disks, acknowledged in "
            f"{time_of(run['ack_us']['p50'])} (median).")
        say(f"A replica serves a write {time_of(lag['p50'])} after it is sent (p99: {time_of(lag['p99'])}), "
            f"and {median_lag(run, 'apply')} after the primary.")
        say(f"{run['reads_per_s']:,} risk checks/s served; {run['refused_share']:.2%} refused, "
            f"as not provably within {bound}.")
        if run["refused_share"] > NOTABLE_REFUSALS:
            say("Nodes refuse whenever they wait that long for a core: this machine is small or busy.")

    def burst(self) -> None:
        heading(f"1. All {self.size.replicas} replicas lose the same 200 frames")
        self.replace_lab(self.size.replicas)
        # One connection may fill its window before the 200 frames have left.
        event = self.stage("burst", "--connections", 4)
        say(f"Repair requests: {median(event, 'repair_requests_sent')}, where one for each lost frame would "
            f"be {200 * self.size.replicas:,}. Frames resent: {median(event, 'frames_retransmitted')}.")
        say(f"All served again {median(event, 'all_serving_ms')} after the last frame was lost.")

    def pause(self) -> None:
        missed = self.writes_in(PAUSE_MS)
        heading(f"2. A replica is frozen for {PAUSE_MS} ms or more, and misses {missed:,} writes")
        event = self.freeze_replica(PAUSE_MS)
        source = ("a peer's snapshot" if event["snapshot_catchups"]["median"] else
                  "a standby's log" if event["log_catchups"]["median"] else "the primary's buffer")
        say(f"It refused reads, caught up from {source}, and served {median(event, 'all_serving_ms')} "
            "after waking.")
        say(f"The others' median lag: {median_lag(event['during'])} meanwhile, "
            f"{median_lag(event['calm'])} otherwise.")

    def slow_consumer(self) -> None:
        heading(f"3. A slow replica's receive ring ({SMALL_RING} frames) overflows "
                f"for {OVERFLOW_MS} ms or more")
        victim = self.size.replicas
        self.restart(victim, f"ring_frames={SMALL_RING}")
        event = self.freeze_replica(OVERFLOW_MS)
        self.restart(victim, "ring_frames=")
        say(f"The kernel dropped {median(event, 'ring_drops')} frames. The replica found the gap by position "
            f"in the log, refused reads, and served again {median(event, 'all_serving_ms')} after waking.")

    def restart(self, node: int, setting: str) -> None:
        self.lab("stop", node)
        self.lab("start", node, "--set", setting)
        self.lab("wait", node)

    def fail_over(self) -> None:
        wait = f" (standbys wait {self.size.election_ms} ms on shared cores)" if self.size.election_ms else ""
        heading(f"4. The primary is killed, and falls silent{wait}")
        event = self.stage("kill")
        say(f"A standby took over: reads resumed in {median(event, 'all_serving_ms')}, and writes in "
            f"{median(event, 'acknowledging_ms')}.")

    def dead_switch(self) -> None:
        replicas = min(self.size.replicas, MOST_ON_TWO_NETWORKS)
        heading(f"5. On two networks, with {replicas} replicas, one switch loses its power")
        self.replace_lab(replicas, "--networks", 2)
        self.bench(self.seconds)  # Loads the records, so that the next run writes at once.
        outage = threading.Timer(2 * self.seconds, self.lab, ("outage", "--network", "a"))
        outage.start()
        try:
            run = self.bench(4 * self.seconds)
        finally:
            outage.join()
        say(f"Network B carried on: {run['writes_per_s']:,} writes/s, and {run['refused_share']:.2%} of "
            "reads refused.")

    def verdict(self) -> None:
        heading(f"Wrong answers: {self.wrong_answers}")
        say("Every read was checked for stale, torn or reordered data. After each run, all nodes had one "
            "hash, and the records equalled a replay of the acknowledged writes.")


def main() -> None:
    parser = argparse.ArgumentParser(prog="scripts/demo", description=__doc__)
    parser.add_argument("--seconds", type=float, default=2, help="calm before each failure (default: 2)")
    parser.add_argument("--in", dest="parent", default="/var/tmp", metavar="DIR",
                        help="where the lab's folder goes; it needs direct I/O (default: /var/tmp)")
    parser.add_argument("--strict", action="store_true", help="keep the 1 ms bound, even on few cores")
    options = parser.parse_args()
    if not 0 < options.seconds <= 60:
        parser.error("--seconds must be above 0, and at most 60")
    if not os.path.isdir(options.parent):
        parser.error(f"{options.parent} is not a folder")
    for ending in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(ending, signal.default_int_handler)

    cores = usable_cores()
    os.sched_setaffinity(0, cores)
    busy = are_busy(cores)
    # Waking a node for each frame costs more than the frame, so a sleeping lab carries much less.
    effective_cores = min(len(cores), 4) if busy else len(cores)
    size = next(size for size in SIZES if effective_cores >= size.least_cores)
    if options.strict:
        size = size._replace(bound_ms=1)
    with tempfile.TemporaryDirectory(prefix="tidecast-demo-", dir=options.parent) as folder:
        demo = Demo(folder, size, options.seconds)
        try:
            demo.start(len(cores), busy)
            for scene in (demo.calm, demo.burst, demo.pause, demo.slow_consumer, demo.fail_over,
                          demo.dead_switch):
                scene()
            demo.verdict()
        finally:
            # A second Ctrl-C must not cut the cleaning short.
            signal.signal(signal.SIGINT, signal.SIG_IGN)
            demo.lab("down")


if __name__ == "__main__":
    try:
        main()
    except KeyboardInterrupt:
        print("\nInterrupted. The lab is gone.", file=sys.stderr)
        sys.exit(130)
    except subprocess.CalledProcessError as failure:
        sys.exit(f"{failure.stdout}The demo failed at: {' '.join(failure.cmd)}")
