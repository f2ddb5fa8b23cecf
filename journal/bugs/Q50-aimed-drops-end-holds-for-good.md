# Q50: A link that drops held packets for a while ends a chain's holds for good.

Status: fixed
Class: CAUTIOUS

**Found by.** A tester (a model), on the real programs. The figures of how it showed are that model's, not our own runs.

**How it showed.** A link dropped some 500 held packets in 25 s. A minute later the chain still had no clean block.

**Cause.** The limit that [N2323](N2323-release-overflows-short-shaper.md)'s proof sets lasted until `max_delay` changed.

**Fix.** The verifier doubles the limit after 30 s with no proof, and so on until no hold reaches it (`timing/harm_expiry.h`). A try that brings a proof makes the wait eight times as long, up to a day. No format changes: a tagger of 0.7.0 keeps its limit.
At first the tagger took a longer limit into the MAC that it was on. That had grown late, was sent in haste, and lost packets in 90 spells. It now waits for the next MAC.

**Cost.** Behind a real policer each try loses packets in up to 24 spells, which read `drop`: after 30 s, 4 minutes, 32 minutes, 4 hours and then daily. The wait is not saved, so a chain's new verifier begins at 30 s.

**Test.** `LearnedLimit.Q50_*`, in simulated time; they were not run without the fix. The tester's script passed its one run, and is not in the tree.
