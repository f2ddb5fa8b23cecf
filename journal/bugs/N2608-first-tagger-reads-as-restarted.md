# N2608: Listing a new tagger before the old one tells the tenant that the old one restarted (H307).

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of d532ee2e, first in a recorded run under faults.

**How it showed.** chains.md lets this change cost one `settings_changed` record. There is also an open-ended `tagger_restarted` that names the old tagger, though no node restarted (5 runs of 5).
It is block 33 of the flow `0000000000000000-0`, which has no earlier block. With the new tagger last there is none (1 run). 27175e74 did the same (1 run).
In a recorded run with stepping clocks at gateways, ledgers and verifiers, two taggers that were added last got such a record too. One was dated 35 s before its listing.

**Cause.** The old tagger now has a place with no mark, its log follows another, and it is not `is_first`. So `Judge::close_log` tells of lost blocks, and `mark_of` has made up a mark of the present version.

**Fix.** Taggers keep their numbers wherever they are listed ([N2404](N2404-first-tagger-leaves-with-its-logs.md)). The two records under stepping clocks were not traced. By reading, those listings could not be dated, as in N2604.

**Test.** `AChange.N2608_*`. We did not run it without the fix. The tester's script passed on the real programs with the fix.
