# N8077: Half a second's restart of any witness hid 7 s of the ICMP errors that another link forges.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs. The figures are our own runs.

**How it showed.** The last link forged ten "too big" a second, and the first function's witness was down for 0.5 s. 89 or 90 of 160 were told, in three runs, and the rest were only `unchecked_change`.
0.7.0 tells all 160, so it came with [the marks](../marking-frames.md).

**Cause.** A blind tap's gap stood for any number of lost packets, of any connection. `Answers` let it reach 3.3 s forward, for a router that waits for a neighbour, and 3 s back, for a packet that may have come out in the gap.
In simulated time 15 of 50 and 633 of 2,000 were told.

**Fix** (`recover::BlindPasses`). Whatever passes a blind tap was logged by an earlier one, so it is missing on the hop above, by name. Unless it was lost, it is also extra on a link below. Only those that do not turn up count as losses, each for one answer about its own connection.
The core now also names the entries that it gives up without asking: parked ones, and those inside a function that may drop.

| Option that lost | Why |
|---|---|
| Count only gaps at the answer's own link | An answer goes back to its sender, and may come out of another link than lost the packet. |
| A shorter reach on a chain with no router | It only halves the time. |
| Make such answers minor findings | An honest tunnel would get some at each restart. |
| Balance the core's doubts and excused packets by connection | A flood's copies and the answers themselves are excused packets too, and would cancel real losses. |

**What a gap still excuses.** At a tagger, or behind a function that may make or change packets, nothing earlier has the names, so the gap stands for any losses. So it does past 200,000 followed packets, in a count, and for a new owner.
What was missing at a blind exit cannot turn up, and excuses one answer each.

**Cost.** One look-up in a hash table for each half of a packet that passes a blind tap, and at most 8 MB. A chain with no such gap pays nothing.

**Test.** `MarkedAnswers.N8077_AWitnessesRestartHidesNoForgedError` fails without the fix. `N8077_NorDoesItAccuseAnHonestOne` tries each tap against each link, and found [N9301](N9301-errors-about-a-stream-of-copies.md) and [N9302](N9302-answers-shortfall-outlives-a-gap.md).
`tests/bugs/core/witness_restart_hides_forged_errors.py` passes. It has no mark, since it has not had 20 runs under load.
