# K43: The units had never run under systemd

Status: open.

## Found by

The project's own journal and notes.

## How it showed

Nothing failed. The tests stood in for systemd, `xdp.conf` had run only on new kernels, and four lab tests fail on [very slow hosts](../flaky-tests.md#what-remains).

## Cause

The tests run where systemd is not the first process.

## Fix

The package was installed by the deploy guide in six `systemd-nspawn` containers of Debian 12 (systemd 252), joined by a bridge. These all did as the manual says:

- The first start, a reload, the guide's checked restart, and a restart after `SIGKILL`.
- The watchdog's restart of a frozen replica, and of a voter whose thread was stuck.
- `xdp.conf`, the archive's unit, and a reboot of the primary, a standby and a replica.
- Installing the package again, removing it and purging it, which all leave the data.

The containers could not raise the limit on locked memory, and had no memory controller, so `LimitMEMLOCK` and `MemorySwapMax` did not take effect.

The rest is open. `CAP_PERFMON` with `CAP_BPF` lets a process read the kernel's memory, so `xdp.conf` does not grant it to all for the sake of old kernels.

## Test

None is in CI, which would have to boot containers. No test is marked as expected to fail, since what is open is a lack of trials: it needs an older kernel or a slower host than the one that runs the tests, and the simulator has neither a kernel nor the lab.

## Cost

None.

## Tries and wrong guesses

None.
