# K391: an abandoned replacement shared its successor's tenure

Status: fixed.

## Found by

Staging a lead: a replacement that was abandoned before it joined can later take a free seat.

## How it showed

A replacement that is stopped while it catches up is harmless. Its folder counts as empty, so three of them elect nobody, and one takes a free seat only once it has every write. It then replaces the present folder, as any empty start does.

The harm needed a replacement that got its seat, and was stopped or cut off before anyone heard its tenure. The next replacement took the same tenure, so the abandoned folder passed for the present one for ever.
In the simulator, three such folders started after a power cut, beside two voters that had missed the last writes. As in [K306](K306-replaced-voter-regains-its-seat.md), five folders that all lacked acknowledged writes elected a second primary of epoch 2.

## Cause

A newcomer saved its tenure, and that it was no longer empty, before it told anyone.

## Fix

The order is reversed. A newcomer shows its tenure as soon as it has its seat. It saves it, and joins, once the beacons of two other voters repeat it. Any three of the other four voters include one of those two.
A newcomer that stops before that is still empty, and takes a new tenure at its next start. Its predecessor may already be retired, but that seat counted as a bad disk anyway.

At first a beacon did not wait for its voter's sync. So two folders could still share a tenure if every voter that heard it lost power before syncing it, while the newcomer's later sync completed.
A beacon now carries only the tenures that its voter has synced. Staging that found [K460](K460-a-successors-witnesses.md).

## Test

`ReplacedVoters.ThreeThatWereAbandonedBeforeAnyoneHeardThemJoinLoseNoWrite` fails without the fix. Two more cases stage the harmless form, and passed before it too. `ATenureThatNoWitnessHasSyncedIsNotSharedAfterAPowerCut` fails with beacons that do not wait.
The model has only one replacement, so it cannot show this bug.

## Cost

A voter that started empty joins up to one beacon and one sync later, and a beacon takes 10 ms by default. It must exchange frames with two other voters, where the primary alone was enough.

## Tries and wrong guesses

These were dropped on paper:

- **A tenure from the date, or with a random part.** The abandoned folder could then have the higher one, and would retire the present folder without having its writes.
- **A count of each seat's joinings in the log.** It would close the last window too, but changes the records and every stored point.
- **Three witnesses.** A seated newcomer could then not join beside the only two voters that are left.
