# Trying the speed work

A tester (a model) who wrote none of the code had half an hour with this round's redesigns: the programs' shortcut and parking, the taps' quick paths, leaner MACs and the new reader,
shedding, and calm polls. Earlier redesigns broke where tampering, a fault and a change of settings met, so most runs had all three.

Everything ran on six cores of a machine at a load of 100 to 190. So coverage says little here, and was 13% to 99.99%. The builds were a61157aa, 01354314 and 5769d88e; only the last has calm polls.

## Found

Neither comes from the speed work: a build from before it shows both.

- [N5801](bugs/N5801-policy-sends-counted-twice.md), open: a verifier's crash counts a few of a function's own packets twice.
- [N5800](bugs/N5800-fault-test-gives-up-on-a-change.md), fixed: one fault of the lab failed on a sound cluster.

## What held

| Tried | Result |
|---|---|
| `simulate`, 310 seeds, 40 of them with `--spare-taps` | No seed failed. |
| `faults`, 17 runs, one of them inline: overlapping, 4 servers, bulk traffic, 40 chains, floods, stalls with reordering | No violation but those two |
| `bench cluster --restamp 30ms`, three times, once with bulk traffic | Nothing read clean. |
| `bench cluster --steal 0.15`, with tampering | No wrong verdict, and 97% coverage |
| `faults --restamp 40ms` | Blocks read clean only where another chain carried their MAC. The probes' chains do not cross the link that restamps. |
| `bench cluster` with single frames at 60,000 packets/s, three times. A developer once had 5 wrong verdicts there. | None |
| `bench cloud`, twice | All 273 deeds were told. In one run 2,688 packets read `no_evidence` around a reload, and the verifier was over 2 s late. That was not traced. |

Seven more runs used the network of `lab/netns/watched.sh`. `iperf3 --bidir` sent 4 to 48 unpinned streams each way, at 16 Mbit/s to 4 Gbit/s in all. Two runs had a NAT, the queue program and an MSS of 777.
Meanwhile a link dropped, changed or led round ten numbered datagrams a second, the key was rotated four times, taps were paused, and the verifier was paused or killed.

- No deed was told twice. Each was told, or fell in the time of a record of unknown contents. With no overload, all 330 were told once. Where the chain was only counted, the three counts were exact: 25, 64 and 23.
- No named finding was about a TCP stream, and no checksum was bad.
- Frames into the chain and out of it differed by the deeds' drops, to within the few pings in flight. So a loss of under five frames would not have shown.
- No segment came out of order in six runs. With 48 streams 8 of 4.9 million did, and 24 of 6.3 million with no taps.
- Holds draw needless retransmissions: 126 in 584,000 segments at 800 Mbit/s, against 9 with no taps. Each was answered by a D-SACK.
- Unpaced TCP ran at a half to a third of its untapped rate, and the chain was shed for much of that time. The taps shared the senders' starved cores, so this measures nothing.

## The bound of 2^-32, by reading

It still holds. The new guesses and `UsualDelay` change only *f*, and [the proof](../docs/internals/timing.md#why-a-false-match-has-odds-of-at-most-2-32) allows any *f* that is fixed before the bet.
`Reader::payoff` calls the same constant `likelihood` above and below the line, and `learn` runs only after the bet. A late packet is not skipped by a test on its true opening time,
which would have broken step 3: it is bet on like any other, with a density that is nearly flat. `kLeastDensity` keeps the divisor above 0.

## Wrong guesses

- Every `bench cluster` had `tap_blind` blocks about 2 s in, which looked like the audit's new tallies. They lay in the first seconds of a log, where an extra packet is meant to read so, and no tap logged a bypass.
- A few reroutes read `drop` in overloaded runs. The two that were looked at lay in a tap's overflow, and had the reroute under `or`.

## Not tried

Linux 6.1, VLAN tags, a step of the clock on real programs, an inline chain added late, policers, a lasting change of a path's delay, and taps with cores of their own.
