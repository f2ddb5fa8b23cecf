# N5100: For 33 s after a chain was counted, an injection inside a function that may drop can get no finding.

Status: open
Class: CLEAN

**Found by.** A developer (a model), in mending [N4150](N4150-count-misses-some-drops.md), of which it is the last row.

**Cause.** Such a function may let go what it blocked up to 33 s before. A count knows those packets, but its checkpoint has no names. So whoever followed it excused all of that function's extra packets for 33 s.

**Mended in the main,** by a developer (a model). The witness [keeps those names](../counting-envelopes-and-old-packets.md), and lists each exit that is none of them. A further count and a core tell those, also with `nat` and after a new key.

**What is left.** Links are not affected, nor are drops. The doubt stays where the witness is not sure either:

| If, within 34 s before the injection | Is it a limit? |
|---|---|
| The witness began, stalled, or missed a packet on the way in | For a start or a miss, as in [F58](F58-new-key-during-pause.md). But a core that had gone on would have held a counted miss to its count, and a stall to its length. |
| The chain got other settings than a new key, or a second new key | No. Most such changes leave the names good. |
| It had a new key, and the function translates many packets | No. All that it translates then goes into the filter. |
| The filter took over a million names. By its design it then mistakes 3% of forgeries for old packets, and most at 4 million. | It is a cap on memory. But a function that passes over 100,000 packets/s, once unsure, keeps it full by its own mistakes. That is reasoned, and was not run. |

**Test.** `CoarseFunctions.N5100_*`, `LateFirewall.*`, `OldNames.*`. No test expects a failure for these rows.
