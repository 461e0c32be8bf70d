"""The Python package when a signal handler runs in the middle of a call. A tracer plays one at each line."""
import itertools
import sys
import threading
from collections import Counter
from contextlib import contextmanager, suppress
from dis import opname
from pathlib import Path

import pytest

PACKAGE = Path(__file__).parents[2] / "clients/python"
sys.path.insert(0, str(PACKAGE))
from tidecast import Client, NotApplied, Status, Write, encode_int64, int64_at  # noqa: E402


class Deadline(TimeoutError):
    """What an alarm's handler usually raises. It is an OSError, like the socket's own."""


def raise_deadline():
    raise Deadline


@contextmanager
def interrupt(line, handler, most_visits=8):
    """Runs `handler` before the package's so-manyth line. Yields a list that is empty if none was reached.

    A line counts only so often, since the loop that waits for an answer turns for as long as the disks take.
    """
    lines, visits, reached = itertools.count(), Counter(), []

    def trace(frame, event, argument):
        if event == "exception" and isinstance(argument[1], NotApplied):
            sys.settrace(None)  # It is on its way to the program, past no place where handlers run.
        elif event == "line" and not reached:
            visits[place := (frame.f_code, frame.f_lineno)] += 1
            if visits[place] <= most_visits and next(lines) == line:
                reached.append(line)
                handler()
        return trace if frame.f_code.co_filename.startswith(str(PACKAGE)) else None

    sys.settrace(trace)
    try:
        with suppress(Deadline):
            yield reached
    finally:
        sys.settrace(None)


def at_every_line(trial):
    """Calls `trial` with each line's number, until it returns that the line was not reached."""
    assert len(list(itertools.takewhile(trial, itertools.count()))) > 10


@pytest.fixture
def lab(start_lab):
    return start_lab(4)


def connect(lab):
    return Client([lab.address(lab.primary())], name="desk", patience=10, silence=30, read_timeout=30)


def count(client):
    return int64_at(client.read("n").values[0] or bytes(8))


ADD = Write().put_default("n", encode_int64(0)).add("n", 0, 1)
FAILS, TOO_LONG = Write().at_most("none", 0, 0), Write().put("k" * 2000, "")


def test_a_submit_that_raises_has_queued_nothing(lab):
    client, large = connect(lab), Write().put("large", bytes(20_000))

    def trial(line):
        client.submit(large)  # So that the next call sends.
        before = client.pending
        with interrupt(line, raise_deadline) as reached:
            client.submit(ADD)
        if reached:
            assert client.pending == before
            client.submit(ADD)
        assert client.next() and client.next() and not client.pending and count(client) == line + 1
        return reached

    at_every_line(trial)
    with pytest.raises(AttributeError):
        client.submit(None)
    assert client.write(ADD)


def test_a_next_that_raises_keeps_its_outcome(lab):
    client = connect(lab)

    def trial(line):
        for write in (FAILS, ADD, TOO_LONG, ADD):
            client.submit(write)
        statuses = []
        with interrupt(line, raise_deadline) as reached:
            for _ in range(4):
                statuses.append(client.next().status)
        statuses += [client.next().status for _ in range(client.pending)]
        assert statuses[:2] == [Status.GUARD_FAILED, Status.APPLIED]
        assert statuses[2:] in ([Status.REJECTED, Status.SKIPPED], [Status.REJECTED, Status.UNKNOWN],
                                [Status.UNKNOWN] * 2)
        assert count(client) == line + 1
        return reached

    at_every_line(trial)


@pytest.mark.parametrize("is_first", [False, True])
def test_a_write_that_raises_is_pending_or_was_never_queued(lab, is_first):
    client, server = connect(lab), lab.address(lab.primary())
    client.last_request()

    def trial(line):
        writer = Client([server], name="desk", silence=30) if is_first else client
        with interrupt(line, raise_deadline, most_visits=2) as reached:
            writer.write(ADD)
        if reached:
            assert writer.next() if writer.pending else writer.write(ADD)
        assert writer.last_request() == count(client) == line + 1
        return reached

    at_every_line(trial)


def test_a_forget_or_a_read_that_raises_leaves_the_client_sound(lab):
    client = connect(lab)

    def trial(line):
        client.write(Write().put("a", "1").put("b", str(line)))
        with interrupt(line, raise_deadline) as reached:
            client.read("a")
            client.forget()
        assert client.read("b").values == [b"%d" % line]
        return reached

    at_every_line(trial)


@pytest.mark.parametrize("call", ["flush", "close"])
def test_a_handler_that_calls_the_client_shifts_no_outcome(lab, call):
    client, refusals = connect(lab), []

    def handler():
        try:
            getattr(client, call)()
        except RuntimeError as refusal:
            refusals.append(refusal)

    def trial(line):
        client.last_outcome()  # It connects.
        with interrupt(line, handler) as reached:
            client.write(ADD)
        with pytest.raises(NotApplied):
            client.write(FAILS)
        assert count(client) == line + 1
        return reached

    at_every_line(trial)
    assert bool(refusals) == (call == "flush")


def test_a_handler_may_write_during_a_read_and_the_sequence_never_goes_back(lab):
    client, written = connect(lab), []
    count(client)

    def trial(line):
        with interrupt(line, lambda: written.append(client.write(ADD))) as reached:
            client.read("n")
        assert client.sequence >= written[-1]
        return reached

    at_every_line(trial)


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

    at_every_line(trial)


def test_another_thread_may_go_on_with_write_all(lab):
    outcomes = connect(lab).write_all([ADD, FAILS, ADD])
    first = threading.Thread(target=next, args=[outcomes])
    first.start()
    first.join()
    assert list(map(bool, outcomes)) == [False, True]
