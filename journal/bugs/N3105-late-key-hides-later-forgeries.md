# N3105: If the tagger is paused across a new key, a firewall's forgeries get no finding some 26 to 33 s after it has resumed.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 96a17949.

**How it showed.** chains.md gives a new key "No gap", and by verdicts.md it takes two blind taps to excuse a firewall's extra packets. The tagger was paused for 11 s, and the key came after 1 s of that.
None of 20 packets that the firewall forged 27 to 30 s after the pause got a finding (3 runs of 3), though its own witness never failed. With no new key all were told (1 run).
In longer runs they read `late_or_injected`, and a cut of that witness did the same (2 runs). 518afbab has it too (2 runs). N2610's fix left this case, but the manual does not have it.

**Cause.** `Recovery::rename` makes a function forget if either its witness or a tap just above gave former names in the last 30 s. The tap above matters only if the witness had a gap.

**Fix.** A function forgets at a renaming only if it holds a packet that no tap has named by the new key: [what-a-hop-still-holds.md](../what-a-hop-still-holds.md).

**Cost.** One pass over its blocked packets for each new key.

**Test.** `Leftovers.N3105_*` failed without the fix. The tester's script passed on the real programs (1 run).

**Review of the tests,** by a second model. The new test has the deleted script's steps with fewer packets or as many, demands the exact findings, and is also run across a move.
