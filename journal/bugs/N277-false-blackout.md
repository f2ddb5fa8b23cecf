# N277: A firewall that kept passing packets was reported as a blackout

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** It blocked one busy sender, and passed another's packet every 1.3 to 1.8 s. Four chains had 2 to 4 blackouts in
28 s.

A trial of the first fix on the real programs then showed a second way. A function that was dark for 1.8 s had a blackout, and
longer ones began up to 0.9 s early.

**Cause.** The ledger went by the order of the list. But flows' blocks overlap, and a packet that passed may be listed 1.5 s after
blocked ones of its moment. And a `function_silent` block counted as wholly blocked, though one silent packet makes it so.

**Fix.** `src/ledger/blackouts.cc` goes by time. A blackout lies between the blocks of which any packet may have passed, and is
told once the list is 1.5 s past its first 2 s. One that has ended stays in the head until no verdict can shorten it. A verdict
counts the packets that a silent function kept, and is blocked only if all its packets are accounted for.

Ending every blackout 1.5 s before the newest verdict needs no second record, but misses all under 3.5 s. Taking a silent packet
as proof of 1.2 s of dark is wrong, since a function that is only slow has such packets too. The verifier could find exact ends
from the positions of missing packets. That was not tried.

**Test.** `Blackouts.*`. `Incidents.ABlackoutNamesTheFunctionThatStoppedWhatHadPassed` got three more blocked blocks: it had
counted one that lay beside a block that passed. A first rewrite of it let the right function also be the first to block, which a
reviewer (a model) found and undid. The silent block of `Incidents.LossOnTheWayAndAFunctionsOwnPacketsHideNoBlackout` now says how
many packets were kept; its assertions are the same.

**Cost.** A blackout is told up to 1.5 s later. Only whole blocks counted, so one of under 5 s could be missed, until
[N281](N281-short-blackout-untold.md) was fixed. A function that is silent for 1.2 s still raises `coverage_lost`.
A page has one more rare part.
