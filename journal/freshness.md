# Saying how current an answer is

## The problem

A reader must be told when verdicts are more than 2 s behind, stale data must never look current, and an idle chain
must not look behind. So silence cannot mean "nothing happened": someone has to keep saying "complete up to now"
for 40,000 chains. No two clocks agree, and any message may be held up. A quiet chain's verdict rightly comes about
1.7 s after its block, which leaves 0.3 s for the saying.

## Options

| Option | Why not |
|---|---|
| Log a completeness time with each batch | Idle chains would need a synced write several times a second, and a new leader would replay old claims. Not built. |
| Send wall-clock times | A verifier whose clock is 37 s fast hides 37 s of delay. Not built. |
| Send an age, and count it from its arrival | A report that was held up looks fresh. Tried by setting `made_at` to `now` in `Freshness::take`: 6 of the 40 seeded storms then saw a status fresher than the truth. |
| **Send a lower bound on the leader's own monotonic clock** | Chosen. None of the 40 did. |

Each reply gives the leader's clock. The leader read it before the reply arrived, so the verifier knows that the
clock has since moved at least as far as its own, less an allowance for drift. Delay in either direction can only
make a chain look older. The clock has a random name for each time in office, so a new leader can use nothing that
was meant for the old one, and says "unknown" for two round trips.

The gateway counts an age from when it sent the read, not from the answer. Counting from the answer failed 26 of
the 40 storms. The command and the web page do the same once more, with each status's `elapsed_ms`.

## Keeping idle chains free

A report has one age for every chain that is under 600 ms old, and lists the others. With 10,000 idle chains it is
under 50 bytes (a test holds it to that), ten times a second. The price is that such a chain shows the age of the
slowest of them, up to 600 ms.

The danger of a default is that it covers a chain which the verifier has released, or whose claim has been applied
but not yet heard of. A first design logged releases and ordered them against claims. It was simpler to make
membership soft state too: the verifier sends its roster of chains and epochs whenever the leader lacks that
version, and the default holds only for a chain whose stored owner and epoch are on it.

A deposed leader could get a true report about verdicts that only its successor holds. The read index nearly closes
that, but not for a report that arrives between the index and the answer. So a report names the number of commands
that it counts on, and a replica that has applied fewer ignores it.

Reports have since become rarer, and an idle chain can read up to 1 s old: see [quiet-servers](quiet-servers.md).

## The 0.3 s

Writes gather for 20 ms. A report follows at once when a write was for a chain more than 1 s old, so a quiet chain
does not wait for the next 100 ms tick. Gateways poll every 50 ms. In the simulator an idle chain reads
under 150 ms old. In `bench reads`, with 5,000 followers on a shared machine, none of 250,000 statuses said behind.

## What the checks found

The storms (`tests/gateway/follow_test.cc`) hold every status against the simulator's true time while replicas and
gateways die, pause and are cut off. They found no fault in the design. Planting faults found a gap in the storms:
a stream that took the ledger's freshness before it had caught up passed all 40, because catching up takes a
millisecond there. That case now has its own test.

In use, a removed chain read as behind for ever, since no verifier vouches for it. Once the controller has retired
it, its list is final and is shown as current. At first the controller retired it after 120 s whatever its
verifier had done, so lost last blocks looked like a whole list. Retiring now needs the verifier's word; see
[settings-changes](settings-changes.md#removing-a-chain).

`faults --seed 9102 --overlap` showed a chain as current 0.8 s before the open-ended record for its last 11 s. The verifier
dated that pending record like a block, by its end, which is when the new log began. But it stands for blocks that ended at
any time since the mark. So until it is given, the chain is complete only up to the mark's time; the same holds just after an
overrun. An owner never takes back what it has already vouched for, so an idle chain does not fall back to its old mark. On
the rig the worst age during a key change stayed 0.24 s for an idle chain, and rose from 0.53 s to 0.78 s at 200 packets a
second. A new owner cannot know that the old log was empty, and says behind until the record is saved.

## How old the directory may be

A gateway that is cut off cannot learn that a token was withdrawn. Refusing tenants after 5 s, as it does the operator,
would turn every slow election into a 503 just when readers need to hear that they are behind. It refuses after 30 s.
The time counts from when the last whole answer was asked for, since a paused gateway finds an old answer in its
socket.

## Telling within 2 s

`faults` showed readers warned up to 2.4 s after a block, and 3.2 s behind a paused gateway. There were four causes.

| Cause | Cure |
|---|---|
| A stream spoke at once only when it turned behind as a whole. A second chain waited for the next regular status, 400 ms. | A stream remembers the oldest moment that it vouched for, and speaks within 10 ms of that running out. |
| The command waited for 1.2 s of silence on top of the last age, and could not speak while it was connecting. | It counts the age on a thread of its own. |
| The page's list trusted an answer for 2 s, whatever its ages, and was redrawn once a second. | Each pill has its own deadline, and the list is read again just before the first. |
| Turning behind at exactly 2 s tells the reader just after 2 s. | The limit is 1,970 ms. |

Counting on the reader's side has a trap. A quiet chain rightly reads 1.7 s old, so with a status every 400 ms a reader
would call it behind between two statuses, though the gateway knew better. The web page already did. So a gateway also
renews a status 100 ms before it runs out, if it has anything newer.

After this, `faults --seconds 70` with seven kinds of kill, pause and cut gave at most 1,966 ms for `untold_ms`. That figure
now assumes a reader that counts, as docs/reference/api.md asks; the promise checker itself is unchanged. With a real `observe
--follow` and a gateway stopped by SIGSTOP, `BEHIND` came at an age of 1.97 s, or sooner for silence.

The margin is thin. A quiet chain's verdict is read about 1.83 s after its block, and sometimes 1.93 s: 1.65 s in which its
MAC may still be carried, one or two pulls, a write and a poll. Any stall of 100 ms shows as a short spell of `behind`. That,
and not the flood, is also why other chains' slowest verdict during a flood of 200,000 connections a second was 1.93 s in one
run and 2.10 s in another.
