# N580: Without `--entry`, in a capture of nothing but copies under 3 ms apart, a drop and a far replay can cancel and read clean.

Status: fixed
Class: CLEAN

**Found by.** A developer (a model), with a tester's random traffic, while fixing N570.

**How it showed.** In 9 of 200 random streams the dropped copy's block was clean or intact. All had no other packet. The program before N422's fix
vouched for 7 of those too.

**Cause.** The exit holds the same bytes in the same order as were sent. The copies between the two deeds are each one period early or late, which is
also what a change of delay does.

**Fix.** None. N570's rule catches it where the clock is off by over 10 ms at both deeds. Doubting a stream for one off-time packet made honest stalls
unknown, and doubting all long streams is N422.

No rule can tell the two apart. The test's exit file was compared with what was sent: it is exactly what an honest link writes that keeps order and
delays each packet by 0 to 5 ms. So any rule that doubts this file doubts that link.

**Test.** `tests/bugs/captures/swap_among_only_copies.py`. It builds both histories, checks that their files are equal and not accused, and that the drop alone is told.

**Cost.** None.

**Proof of a limit,** [reviewed](../test-reviews.md#limits-of-capture-files). Let n identical packets be sent, one each period, and no other. In history A the link drops copy i and replays one after copy j. In history B it harms nothing, and
delays copies i to j by one period more than the rest. Both exits hold n frames of the same bytes. Their times differ only by the tagger's holds, which are under `--max-delay`, and a link that keeps order may add that much jitter. So
some honest link writes exactly A's file, and the entry and the manifest are the same. B must not be accused, and if B is unknown then so is every stream on a link whose delay moves by a period, which was N422.
Every byte that was sent did pass every point in time, so this is the case that [deciding.md](../../docs/internals/deciding.md) vouches for live. The manual states it.

**Reopened.** This entry was "in capture files of nothing but identical packets, a drop and a replay can cancel", with the status "limit". A model that reviewed 27175e74 found this left, in its own words and figures: In capture files of nothing but copies, a drop and a replay cancel and are vouched for, however far apart. **Should answer unknown,** as the requirements say of such streams. The files are equal, which rules out an accusation and not doubt. The reason given is lost coverage (N422). Z22, D32.

**Second fix.** The clock does show the swap: between the two deeds every copy is a period late or early. `captures/slips.h` averages each class's delay over spans of 100 ms, against that of the last packet which had no copies, and follows a drift of 200 ppm. Two spans in a row that are over half a period out are `identical_copies`.

**A wrong turn.** We first measured delay on the timeline. That has the tagger's holds in it, of up to 3 ms, and 11 of 130 runs of N422's script lost most of their clean packets. Delay now runs from one capture's clock to the next's.

**Cost.** An honest queue that grows by half a period, under nothing but copies, is unknown while it lasts.

**Test.** `OnlyCopies.N580_*`, which replaces `swap_among_only_copies.py`. The script that reopened this passes, with and without `--control`.

**What is left.** Without `--entry` there is only the timeline, so a shift of under `--max-delay` cannot be seen. At 2 ms, 4 of 9 far swaps read clean, and the timing code caught the rest. To doubt all such streams is N422 again. A manifest that gave the time at which each run's last packet was sent would end it.
Also, a tester (a model) saw a drop of a capture's very first copy vouched for, beside a later replay: the first delay is taken for the true one.

**Third fix, of that part.** If copies turn out early and no anchor has given the delay, the doubt now reaches back to the first copy. `OnlyCopies.N580_NorIsADropOfTheVeryFirst` fails without that. It has `--entry`; without one, earlier verdicts may already be out.
We did not build the longer manifest. It would give one delay for each run, too few to average jitter out, so we expect that very dense streams would still be either doubted or vouched for.

**Weighed again,** and not built. To doubt every stream of copies that come within two holds of each other would end the false clean. But N422's test asks that such a stream, 1 ms apart, be clean without `--entry`, and we found no rule that serves both.

**Last fix.** The requirements call such streams unknown, and that outranks N422's wish for coverage. Without `--entry`, copies whose period is at most twice `--max-delay` are `identical_copies`, since the tagger's holds can hide a shift so short.
N422's script now gives `--entry`. A study's runs, not ours, put the cost at 6% fewer clean packets among random copies. `OnlyCopies.N580_NorAreTheyWithoutAnEntryIfTheyAreCloserThanTheHolds` was the expected failure.
