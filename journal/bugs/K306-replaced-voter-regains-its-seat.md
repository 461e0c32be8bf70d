# K306: a replaced voter's old machine took its seat back

Status: fixed.

## Found by

A trial of the operator's procedures, in which the old host started again.

## How it showed

`status` gave no warning. When the replacement restarted, the old host became voter 4 again, and `status` still said "5 of 5 voters joined".

One or two such machines lose nothing. Each is an old disk, and the model's twins cover it: both folders may vote in one epoch, but only one counts, or all five must agree.
But the limit of two bad disks ended when the replacement joined, while the old machine lasted. So replacements that were years apart added up.
In the simulator, three old machines started after a power cut, beside two voters that had missed the last writes. Three seats voted twice, and epoch 2 got a second primary, elected by five folders that all lacked acknowledged writes.

## Cause

The roster names incarnations, which last for one run. Nothing told a voter's restart from the start of an earlier folder.

## Fix

A folder that joins from empty takes its seat's next [tenure](../../docs/design/identity.md#replaced-voters), and nodes ignore older ones. `Succession` holds the whole rule. It only drops messages, so it cannot break what holds under any loss of frames.
The newest tenures only rise, and are kept with the promise. So raising one needs no primary, and could also retire a machine before an election.

Limits remain. A copy of the present folder has its tenure. Folders that were replaced before 0.7.0 all have tenure 0. Five replaced machines that hear no present voter cannot know.
An empty process that is started with a voter's number by mistake replaces that voter if it gets the seat, since that is just what a replacement does.

## Test

`replaced_voters_test.cpp`, of which three cases fail without the rule, and `test_a_replaced_voter_never_regains_its_seat`, which fails with 0.6.0.
The model's `REPLACEMENT` holds in 467,075 states, and breaks if a primary hears the old folder, or if votes do not carry tenures. 8,000 fresh seeds passed.

The simulator and the torture put back old copies of folders. One from before an empty start is now refused, so both empty it, as the warning says. They tell which those are from their own record, and not from the node's word.

## Cost

Four bytes of the header that were unused, and a few comparisons for each frame. It was not timed. A replaced folder must be emptied before its machine can serve again.

## Tries and wrong guesses

These were dropped on paper:

- **A folder's random id in the roster.** Ids have no order, so at a cold start a candidate with an old log would refuse the replacement and accept the old folder. It also changes every stored point.
- **The log position of the first joining as the tenure.** It needs no help from the welcome, but does not fit in the header. Only the header covers a replaced primary's data frames.
- **Letting the old folder join again as an empty one.** It would then replace its replacement.

The first build dropped a replaced primary's frames before they were counted as of an old epoch. The simulator takes that count as proof of a refusal, and failed 64 of 2,000 seeds. They are counted now.
