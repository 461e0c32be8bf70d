"""The Python package when a signal handler runs in the middle of a call."""
import _thread
import itertools
import os
import signal
import sys
import threading
import time
from collections import Counter
from contextlib import contextmanager, suppress
from dis import opname

import pytest

from harness import PYTHON_LIBRARY, run
from relay import Relay
from test_bindings import ROOT, WITH_LIBRARY
from tidecast import Client, NotApplied, Reader, Status, Write

pytestmark = pytest.mark.main_thread


class Deadline(TimeoutError):
    """What an alarm's handler usually raises. It is an OSError, like the socket's own."""


def raise_deadline():
    raise Deadline


@contextmanager
def handling(handler):
    usual = signal.signal(signal.SIGUSR1, handler)
    try:
        yield
    finally:
        signal.signal(signal.SIGUSR1, usual)


@contextmanager
def interrupt(strike, handler):
    """Runs `handler` at the package's so-manyth chance for one. Yields a list that is empty if none came.

    A signal is pending all the time, so every chance is seen, whether in Python's code or in a wait. One line
    counts only so often, since a call waits for as long as the disks take.
    """
    chances, visits, reached, is_over = itertools.count(), Counter(), [], False

    def on_signal(_, frame):
        if is_over:
            return
        if frame.f_code.co_filename.startswith(str(PYTHON_LIBRARY)):
            visits[place := (frame.f_code, frame.f_lineno)] += 1
            if visits[place] <= 32 and next(chances) == strike:
                reached.append(strike)
                return handler()
        [_] = map(_thread.interrupt_main, [signal.SIGUSR1])  # After a plain call, it would be handled here.

    with handling(on_signal), suppress(Deadline):
        try:
            _thread.interrupt_main(signal.SIGUSR1)
            yield reached
        finally:
            is_over = True


def at_every_chance(trial):
    """Calls `trial` with each chance's number, until it returns that this one did not come."""
    assert len(list(itertools.takewhile(trial, itertools.count()))) >= 2


@pytest.fixture
def lab(start_lab):
    lab = start_lab(4)
    lab.client().declare("n INT", "none INT")
    return lab


def connect(lab):
    return Client([lab.address(lab.primary())], name="desk", patience=10, silence=30, read_timeout=30)


def count(client):
    return client.read_fields("n").fields[0] or 0


ADD = Write().put_default_int("n", 0).add("n", 0, 1)
FAILS, TOO_LONG = Write().at_most("none", 0, 0), Write().put("k" * 2000, "")


@pytest.mark.parametrize("waits_for", ["nothing", "a claim", "room"])
def test_a_submit_that_raises_has_queued_nothing(lab, waits_for):
    client, large = connect(lab), Write().put("large", bytes(20_000))

    def trial(strike):
        if waits_for == "a claim":
            client.forget()
        for write in {"nothing": [large], "a claim": [], "room": [Write()] * 8192}[waits_for]:
            client.submit(write)
        before = client.pending
        with interrupt(strike, raise_deadline) as reached:
            client.submit(ADD)
        if reached:
            assert client.pending == before
            client.submit(ADD)
        assert all(client.next() for _ in range(before + 1))
        assert not client.pending and count(client) == strike + 1
        return reached

    at_every_chance(trial)


def test_a_next_that_raises_keeps_its_outcome(lab):
    client = connect(lab)

    def trial(strike):
        for write in (FAILS, ADD, TOO_LONG, ADD):
            client.submit(write)
        statuses = []
        with interrupt(strike, raise_deadline) as reached:
            for _ in range(4):
                statuses.append(client.next().status)
        statuses += [client.next().status for _ in range(client.pending)]
        assert statuses[:2] == [Status.GUARD_FAILED, Status.APPLIED]
        assert statuses[2:] in ([Status.REJECTED, Status.SKIPPED], [Status.REJECTED, Status.UNKNOWN],
                                [Status.UNKNOWN] * 2)
        assert count(client) == strike + 1
        return reached

    at_every_chance(trial)


@pytest.mark.parametrize("is_first", [False, True])
def test_a_write_that_raises_is_pending_or_was_never_queued(lab, is_first):
    client, server = connect(lab), lab.address(lab.primary())
    client.last_request()

    def trial(strike):
        writer = Client([server], name="desk", silence=30) if is_first else client
        with interrupt(strike, raise_deadline) as reached:
            writer.write(ADD)
        if reached:
            assert writer.next() if writer.pending else writer.write(ADD)
        assert writer.last_request() == count(client) == strike + 1
        return reached

    at_every_chance(trial)


def test_a_forget_or_a_read_that_raises_leaves_the_client_sound(lab):
    client = connect(lab)

    def trial(strike):
        client.write(Write().put("a", "1").put("b", str(strike)))
        with interrupt(strike, raise_deadline) as reached:
            client.read("a")
            client.forget()
        assert client.read("b").values == [b"%d" % strike]
        return reached

    at_every_chance(trial)


@pytest.mark.parametrize("call", ["flush", "close"])
def test_a_handler_that_calls_the_client_shifts_no_outcome(lab, call):
    client, refusals = connect(lab), []

    def handler():
        try:
            getattr(client, call)()
        except RuntimeError as refusal:
            refusals.append(refusal)

    def trial(strike):
        client.last_outcome()  # It connects.
        with interrupt(strike, handler) as reached:
            client.write(ADD)
        with pytest.raises(NotApplied):
            client.write(FAILS)
        assert count(client) == strike + 1
        return reached

    at_every_chance(trial)
    assert bool(refusals) == (call == "flush")


def test_a_handler_may_write_during_a_read_and_the_sequence_never_goes_back(lab):
    client, written = connect(lab), []
    count(client)

    def trial(strike):
        with interrupt(strike, lambda: written.append(client.write(ADD))) as reached:
            client.read("n")
        assert client.sequence >= written[-1]
        return reached

    at_every_chance(trial)


def test_write_all_loses_no_outcome_where_python_3_10_runs_handlers(lab, monkeypatch):
    """That version runs them after each call, even of Python's own functions."""
    monkeypatch.setattr("tidecast.client.WINDOW", 2)
    client = connect(lab)

    def trial(strike):
        calls, reached, outcomes, before = itertools.count(), [], [], client.last_request()
        last_step = ""

        def trace(frame, event, _):
            nonlocal last_step
            if frame.f_code is not Client.write_all.__code__:
                return None
            frame.f_trace_opcodes = True
            if event == "opcode":
                was_call = last_step.startswith("CALL")
                last_step = opname[frame.f_code.co_code[frame.f_lasti]]
                if was_call and next(calls) == strike:
                    reached.append(strike)
                    raise Deadline
            return trace

        sys.settrace(trace)
        with suppress(Deadline):
            for outcome in client.write_all([ADD] * 4):
                outcomes.append(outcome)
        sys.settrace(None)
        outcomes += [client.next() for _ in range(client.pending)]
        assert len(outcomes) == client.last_request() - before
        return reached

    at_every_chance(trial)


def strike_after_return(call, *arguments, **options):
    """Makes the call with a signal that is handled only once it has returned, and so drops its result."""
    def trace(frame, event, _):
        if event == "return" and frame.f_code is call.__code__:
            raise Deadline
        return trace

    sys.settrace(trace)
    try:
        with pytest.raises(Deadline):
            call(*arguments, **options)
    finally:
        sys.settrace(None)


def test_a_result_that_never_reaches_its_caller_is_in_the_list(lab):
    client, outcomes, events = connect(lab), [], []
    with client.changes("n") as feed:
        strike_after_return(client.write, ADD, into=outcomes)
        strike_after_return(client.write, FAILS, into=outcomes)
        client.submit(ADD)
        strike_after_return(client.next, into=outcomes)
        assert not client.pending and list(map(bool, outcomes)) == [True, False, True]
        strike_after_return(feed.next, 60, into=events)
        assert events[0].sequence == outcomes[0].sequence and feed.next(60).sequence == outcomes[2].sequence
    with pytest.raises(TypeError):
        client.write(ADD, into=())
    assert not client.pending and count(client) == 2


def test_the_guides_loop_makes_one_write_wherever_it_is_interrupted(lab):
    guide = (ROOT / "docs/guide/clients.md").read_text()
    loop, client = guide.split("### Signals")[1].split("```python")[1].split("```")[0], connect(lab)

    def trial(strike):
        names = {"client": client, "write": ADD, "Deadline": Deadline}
        with interrupt(strike, raise_deadline) as reached:
            exec(loop, names)
        assert list(map(bool, names["outcomes"])) == [True] and count(client) == strike + 1
        return reached

    at_every_chance(trial)


def test_another_thread_may_go_on_with_write_all(lab):
    outcomes = connect(lab).write_all([ADD, FAILS, ADD])
    first = threading.Thread(target=next, args=[outcomes])
    first.start()
    first.join()
    assert list(map(bool, outcomes)) == [False, True]


def test_a_failed_write_that_is_interrupted_keeps_its_outcome(lab):
    client = connect(lab)

    def trial(strike):
        before, outcomes = client.last_request(), []
        with interrupt(strike, raise_deadline) as reached:
            try:
                client.write(FAILS)
            except NotApplied as failure:
                outcomes.append(failure)
        outcomes += [client.next() for _ in range(client.pending)]
        assert len(outcomes) == client.last_request() - before
        return reached

    at_every_chance(trial)


def test_a_save_has_no_write_that_an_interrupted_feed_did_not_give(lab, tmp_path):
    client, writer, file = connect(lab), lab.client(), tmp_path / "mirror"
    lab.converge(writer.call("PUT", "k", 0))

    def trial(strike):
        events = []
        with client.follow("k", file) as feed:
            writer.call("PUT", "k", strike + 1)
            with interrupt(strike, raise_deadline) as reached:
                events.append(feed.next(60))
            feed.mirror.save()
        with client.follow("k", file, feed.cursor) as feed:
            assert (events or [feed.next(60)])[0].changes == [(b"k", b"%d" % strike, b"%d" % (strike + 1))]
            feed.mirror.save()
        return reached

    at_every_chance(trial)


ENDLESS = dict.fromkeys(["timeout", "silence", "read_timeout"], 300)
WAITS = {
    "write": lambda client: client.write(ADD),
    "last_request": Client.last_request,
    "forget": Client.forget,
    "wait_remote": lambda client: client.wait_remote(1, 300),
    "read": lambda client: client.read("k"),
    "keys": lambda client: list(client.keys()),
    "read_fields": lambda client: client.read_fields("n"),
    "declare": lambda client: client.declare("n", "INT"),
    "changes": Client.changes,
    "follow": Client.follow,
    "mirror": Client.mirror,
}


def check_ctrl_c(call):
    """Handlers run while it waits, and it goes on waiting until one raises."""
    handled, is_over = [], threading.Event()

    def on_signal(*_):
        handled.append(True)
        if len(handled) == 5:
            raise KeyboardInterrupt

    def keep_signalling():
        while not is_over.wait(0.02):
            os.kill(os.getpid(), signal.SIGUSR1)

    began = time.monotonic()
    with handling(on_signal), pytest.raises(KeyboardInterrupt):
        (sender := threading.Thread(target=keep_signalling)).start()
        try:
            call()
        finally:
            is_over.set()
            sender.join()
    assert time.monotonic() - began < 100


def test_ctrl_c_ends_every_wait_for_a_node_that_is_silent_or_gone(lab, free_address):
    with Relay(lab.node(0)["port"]) as relay:
        relay.on_request = lambda link, data: None
        for call in WAITS.values():
            check_ctrl_c(lambda: call(Client([relay.address], name="desk", **ENDLESS)))
    for name in ("write", "wait_remote", "changes", "mirror"):
        check_ctrl_c(lambda: WAITS[name](Client([free_address], name="desk", **ENDLESS)))


def test_ctrl_c_ends_a_wait_for_a_write_for_a_change_and_for_another_thread(lab):
    with Reader(lab.node(4)["table"], patience=10) as reader:
        check_ctrl_c(lambda: reader.wait("never", None, 300))
    client = Client([lab.address(lab.primary())], name="desk", **ENDLESS)
    with client.changes("never") as feed:
        check_ctrl_c(lambda: feed.next(300))
    client.write(ADD)
    lab.run("pause", "all")
    check_ctrl_c(lambda: client.write(ADD))
    assert client.pending == 1
    (other := threading.Thread(target=client.flush)).start()
    check_ctrl_c(client.next)
    lab.run("resume", "all")
    other.join()
    assert client.next() and not client.pending


EXITS_WHILE_THREADS_WAIT = """
import sys, threading, time, tidecast
server, silent, table = sys.argv[1:]
client, stuck = (tidecast.Client([each], name="desk", silence=300, timeout=300) for each in (server, silent))
reader, feed, mirror = tidecast.Reader(table), client.changes(), client.mirror()
def repeat(call):
    while True:
        try:
            call()
        except tidecast.Refused:
            pass
for call in (lambda: client.write(tidecast.Write().put("k", "v")), client.read, reader.read, mirror.read,
             feed.next, stuck.last_request, stuck.last_request, lambda: reader.wait("never", None),
             lambda: client.mirror().close()):
    threading.Thread(target=repeat, args=[call], daemon=True).start()
time.sleep(0.3)
class Slow:
    def __del__(self, sleep=time.sleep):
        sleep(0.2)  # So that every thread asks for the interpreter while that is ending.
sys.slow = Slow()
"""


def test_a_program_exits_cleanly_while_its_daemon_threads_are_in_calls(lab):
    with Relay(lab.node(0)["port"]) as relay:
        relay.on_request = lambda link, data: None
        result = run(sys.executable, "-B", "-c", EXITS_WHILE_THREADS_WAIT, lab.address(4), relay.address,
                     lab.node(4)["table"], env=WITH_LIBRARY)
    assert result.stderr == ""
