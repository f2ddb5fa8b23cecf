# Settings are a history

## The problem

A change was harmless only while one running verifier saw it alone. A new owner had only the latest settings, a checkpoint lay in one log under one key, an instance that left was not read, and a permission took a new core.
Testers (models) showed 20 ways in which an everyday change so erased tampering that the taps had logged. A reviewer (a model) named the one cause. In its run, not ours, `NetworkFaults` hid 347 of 721 deeds.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| Who keeps earlier settings | The checkpoint, which a thief can write. The last four, as in the reviewer's trial: old keys would stay for good, and a burst is longer. | Group 0, until the verifier reports a checkpoint past them; 32 at most |
| A second key | Holding it back, which delays an expulsion. Two former names a packet, a new log format. | It keeps the first former key for 33 s |
| A move during a key's overlap | Reading the whole overlap again, up to a million packets at each point | The checkpoint has the new names of what its core holds, 4,096 at most |
| An instance that leaves | A gap at the end of its log. Any gap there excuses every drop that is undecided, which is H202. | No gap. What passes an unlisted instance is tampering. |
| When an instance was listed | Its log's start, which accused falsely in the reviewer's trial. The ledger's wall clock alone, which may step. | That clock, if the log's start agrees to a second; else the verifier's lease |
| A permission | Two cores that overlap, and must not both tell a finding | The running core takes other rules for one hop |

## What failed

- **One listing time for each instance.** One that left and joined again had its earlier gaps cut short by the later listing. That accused falsely in 2 of about 300 fresh seeds.
- **Reading old logs freely.** A tagger that was written off before its first answer had no cursor, so a replay began in a log that the mark had left, and told blocks twice in 2 of those seeds. A feed now begins no earlier than the mark's version.
- **Taking a retired log's `through` for its end.** It is the time of the last pull, so a tap that had been cut off was blind for its whole backlog.
- **Landing group 0's half first.** The old verifier took its two new fields for a change of path, so for an hour each new key was a gap.
- **Logs that end for ever** were taken to wait for other rules, so verifying capture files never returned. Only the captures' own tests show that, and we ran them late.
- **An older fault showed.** After a verifier's own outage its links come back up to 3.5 s apart, and the first instance to answer had its siblings written off, backlog and all. They now get that time.

## Results

On its usual seeds `NetworkFaults` now hides 160 of 679 deeds. That includes the core's fixes, and counts a sequel as told. With no fault at a tap, and changes and failovers in bursts, it hides 17 of 506, each beside an instance that had just joined.

## The cost

One more write to group 0 for each change, and one more replay when an instance leaves. Taps keep unread old logs for 10 minutes, within their budgets. After a new path the chain is behind while a tap that stays is cut off, and for 10 s if it has left.
A dead instance is passed over up to 5 s later if the verifier has just had an outage.

## What is left

Some of this was mended [later](judging-by-time-of-entry.md). By reading, not run: a new path, `nat`, `normalize` or a selector still takes a new core. A tagger that takes another's place is a gap at the entry. A chain so busy that it renames early has a gap if another key comes
before group 0 has heard of that. A core that holds filters, or over 4,096 names at a move, still forgets at the end of an overlap. A new owner whose wall clock is over a second from the ledger's believes no date.
