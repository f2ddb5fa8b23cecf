# What a hop still holds after a change

## The problem

A function with `may_drop` may let a blocked packet out for 30 s, and a lost packet may turn up for as long. A change in that time must not accuse the one or count the other twice.
Our first fixes (N2742, H105) each made new bugs, which a tester (a model) found: N3100 to N3105.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| A withdrawn `may_drop` | Keeping the permission for 33 s. It is asked in some 50 places, and two of them hid 20 of 20 deeds. Undoing that, which accuses 10 of 10 held packets. | It ends after 3 s. The blocked names move to a list that is asked only for an exit with no entry left. |
| Room for that list | A third list that checkpoints trim | It keeps 1,024 names, and the rest go into the filters that exist |
| Names that a gap hid before the withdrawal | Ending that excuse with the permission, as 518afbab did. It accuses a packet that entered unlogged. | It runs on, for 33 s from the withdrawal at most |
| A narrower `may_drop`, which takes a new core | Excusing all that function's new packets for 33 s | The last checkpoint hands on the names |
| A renaming after one tap heard late | Asking whether the witness had a gap, which a new owner does not know | Asking whether the function holds a name that cannot be renamed |

The tester's figures are not our own runs. Only the chosen options were built.

## What failed

An old path ends with a gap at every point, and two blind taps make a function forget. So every function that may drop seemed to lack names. We first saved when the forgetting began, and compared that with the end of the logs.
A forgetting that was still running was then prolonged by each new path, and a test's forgery 37 s after the first was excused. Now the core is told when the path ends.
Our first form of that also skipped the warning to the link below, and `AChange.N2050_*` showed 268 false injections.

On 360 fresh seeds of three `NetworkFaults` tests (from 770000), the same ten seeds failed before and after. Hidden deeds fell from 296 to 290.

That excuse for missing names was a mistake. It hid 20 of 20 forgeries of packets that the function could never drop, twice (N3400, N3460), and was taken out. The path's end now only keeps the lists from ageing.

## Two leads of the tester's

- Withdrawing `may_drop` in a chain's first 33 s keeps the starting excuse. That is the third row: the function may hold a packet from before the chain was watched.
- Withdrawing `may_drop` and `nat` together leaves that function's injections in doubt for 33 s. Its witness takes new ties, which is [N1260](bugs/N1260-new-permission-forgets-blocked-packets.md). We left it so, since a held packet may leave translated.
