# Counting copies by windows

[deciding-by-rules.md](deciding-by-rules.md) left 331 of 20,000 simulated seeds wrong, and about 170 of 540,000 small histories. This entry is about what
replaced its `Exposure` and `Accounts`, and about the 26 seeds that are left.

## The problem

We sorted failing seeds by following one digest through every point. Most had one cause. A hop matches runs by their sums, so it may take any copy for
any other. One missing copy then *rolls*: each later copy takes its successor's arrival, and the hole shows only where the stream ends. One extra
copy rolls the other way. The old code ruled on each hole when it showed, and tried to hand excuses from copy to copy behind it. Every place where the hand-over broke was a
wrong verdict, and it cost CPU on honest traffic as well.

## Options

| Option | Result |
|---|---|
| Follow each excuse from copy to copy, and fall back on a net balance (`Exposure`, `Accounts`) | 331 of 20,000. Deleted. |
| Read every run with a repeated digest in full, and match by time | Not built. Witnesses' times are good only to a run, and within the clocks' error the copies of a 1 ms stream cannot be told apart anyway. |
| Call every block with a copy unknown | Not built: keepalives must read clean. |
| **Rule on nothing until the group's window has closed, then cancel at each hop** | Chosen. The price is that a finding among copies can take 4 s. |

## What each step gained

Each row includes those above it. We tuned on the seeds of all but the last two rows, so those figures flatter.

| Step | Failing seeds | In 20,000 |
|---|---|---|
| Before | 331 of 20,000 | 331 |
| Windows alone | 59 of 3,000 | 390 |
| Choose halves anew once all copies have shown; groups of extra packets; `Excuses` | 30 of 4,000 | 150 |
| `ToldBefore`; a margin for the clocks; budgets searched by interval | 18 of 6,000 | 60 |
| Many small rules, and corrections to the audit (below) | 18 of 20,000 | 18 |
| The review's fixes, on fresh seeds | 31 of 20,000 | 31 |
| Three more, on fresh seeds again (`679633a`) | 26 of 20,000 | 26 |

Windows alone gained nothing. They only made the later steps possible. Part of the gain is the audit's: it had called some right answers wrong, such as a finding
whose excuse had passed down a chain of lapses. A model that wrote none of this checked each such change, and narrowed six of them.
The histories went from 177 failures to 5, and `bench detect` from 33 in 103,234 to 3 in 263,734.

**Budgets are a matching, not a queue.** With first come, first served, an honest loss could take the only budget of a later one, which was then a `drop`. `Excuses`
looks for an augmenting path. Budgets are intervals, so that is one sweep each way. If there is none, every packet that the search touched shares the blame, which gives the finding its range.

## Streams that outlast every wait

The simulator's streams are short. A review with streams of 24 s found 12 kinds of fault in ten minutes, after 20,000 seeds had found none of them.
They are in `streams_test.cc`, and two remain.

The worst was that a 20 ms keepalive and one change of verifier gave a false `inject`, with no tampering. A replay reads each point from earlier than the one above. So its first
copy took an old copy's arrival, and the surplus rolled to the stream's end.

| Option | Result |
|---|---|
| Excuse as many as passed near the cut, for as long as the group lasts | What we had. It hid 1,000 drops 8 s later, and the excuse was lost wherever the group broke. |
| The same, but after 3 s only as many as are in the chain at once | Hid about 90 of 1,000. But 15 of 18 honest runs had false findings. |
| **Save where the old packets end, in each hop's stream** (`PointLog::Seam`) | None of 18. One or two bytes a point. |
| With a mask for the last 64 places | Too short for 30 ms of jitter at 5,000 packets/s. It is now a list. |
| And give no excuse to a stream that had met no trouble | Hides under 10 of 1,000 |

The set-aside packets must also stay out of the pairing. Otherwise one cancels a copy that was only late, and the surplus is back.

## Wrong guesses

- That a surplus would flush itself within a run. A fallback to the run's last time kept it alive, and had to go.
- That extra packets under a blind tap need not wait for their window. Their copies after the blindness do.
- That a reroute should be preferred to a changed envelope, or that every blocked copy should lengthen its group. The second made a blocked retry unknown for ever.
- That a stream's trouble could be looked up when the checkpoint moves. Its groups are forgotten by then. Fresh seeds found that within minutes.
- That a reroute can be excused whenever its extra half may be from a blind time. That hid reroutes in a chain's first 3 s, in 60 of 18,000 seeds. It now needs a stall too.
- That the tail would end. Each fix now clears one or two seeds in 20,000, and each fresh batch brings new kinds. `Hop::ends_too_soon` is sound, but did not clear the seed that it was written for.

## What we would try next

Half of what is left comes from guessing which copy a witness saw, from a sum that ignores order. A witness could mark the runs that hold a repeated digest, and
give those packets' own times. That is a few bytes for each copy, and would replace `Arrears`, `Inheritance` and `EarlyFindings`. We have not tried it.

Budgets should also be saved in the checkpoint. A replay now starts them anew, and so loses a drop from early in a long overload.
