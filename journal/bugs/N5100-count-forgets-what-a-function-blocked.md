# N5100: For 33 s after a chain was counted, an injection inside a function that may drop gets no finding.

Status: open
Class: CLEAN

**Found by.** A developer (a model), in mending [N4150](N4150-count-misses-some-drops.md), of which it is the last row.

**What happens.** Such a function may let go what it blocked up to 33 s before. A count knows those packets, but its checkpoint has no names. So whoever follows it must excuse that function's extra packets for 33 s, as after a witness's blindness.
A core shows them as of unknown contents, and a further count does not show them. A first count does the same if the saved core has some names only in a filter, or under an earlier key, or if the function also rewrites.

Links are not affected, nor are drops. The deed needs a dishonest function, and a flood or an overloaded verifier.

**It is no limit.** The witness saw every packet.

**Not tried.** The count could save its filter of blocked names, and the core take it in place of its gap's 33 s. Or the witness, which keeps those names in any case, could mark each exit that may be an old one. No checkpoint would then need them.

**Test.** `CoarseFunctions.Open_N5100_*` has the further count. What a core does is from reading, and has no test.
