"""What the libraries keep resident, measured in a process that does nothing else."""
import os
import subprocess
import sys

from harness import run
from test_bindings import WITH_LIBRARY

START = """
import sys, threading, tidecast
resident = lambda: int(open('/proc/self/statm').read().split()[1]) * 4096
client = tidecast.Client([sys.argv[1]], timeout=60, read_timeout=10, patience=20)
client.mirror('none', staleness=10).close()
"""
THREADS = START + """
def serve(count):
    for _ in range(count):
        (thread := threading.Thread(target=client.read, args=['k'])).start()
        thread.join()
serve(1000)
before = resident()
serve(20_000)  # So many that one more stack and arena, for a thread that was slow to end, add little to each.
print((resident() - before) // 20_000)
"""
MIRROR = START + """
before = resident()
mirror = client.mirror('k', staleness=30)
for line in sys.stdin:
    mirror.read('k0', after=int(line))
    print(resident() - before, flush=True)
"""


def test_ended_threads_leave_nothing_in_a_python_client_that_had_a_mirror(lab):
    assert int(run(sys.executable, "-B", "-c", THREADS, lab.address(5), env=WITH_LIBRARY).stdout) < 50


def test_a_mirror_keeps_to_its_memory_when_each_value_grows_a_little(start_lab):
    def fill(size):
        for first in range(0, keys, 500):
            yield writer.pipeline(("PUT", f"k{first + at}", os.urandom(size)) for at in range(500))[-1]

    lab = start_lab(5, memory="256MiB", settings={"timers.election": "2s"})
    keys, writer = 50_000, lab.client()
    lab.converge(max(fill(1000)))
    with subprocess.Popen([sys.executable, "-B", "-c", MIRROR, lab.address(5)], env=WITH_LIBRARY, text=True,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as program:
        for number in fill(1020):
            print(number, file=program.stdin, flush=True)
            resident = int(program.stdout.readline())
    print(f"The mirror takes {resident // keys} bytes for each key.")
    assert resident <= keys * (1.25 * 1026 + 140)
