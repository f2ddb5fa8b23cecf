# U39: The README calls what is open "a few rare miscounts", and the manual's failure rates are those of the verifier that was replaced.

Status: fixed
Class: OTHER

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

The README calls what is open "a few rare miscounts", and the manual's failure rates are those of the verifier that was replaced.

**How to see it.** read

**Fix.** The README says that a false `clean`, a false finding and a loss can all happen, and lists every open bug. The old verifier's rates, 2 missed of 263,734 tamperings and 5 of 20,000 seeds, went when the manual was rearranged.
We searched the README and the manual for other rates of wrong answers. Those left are in `docs/performance.md`, and are of the verifier that decides by counts.

**Test.** `tools/known-issues` fails if the README's list is stale. No test checks the figures.
