# N7600: A frame that a kernel tagger kept in a stall read as dropped on the first link, since the stall was told after its run.

Status: fixed
Class: WRONG

**Found by.** A developer (a model), by reading, after a run of 6,000 servers on e3a18c4a. Three machines that lost a quarter of their CPU time each had one false `drop 1 at tagger>firewall`.

**Cause.** A kernel tagger logs a frame as it comes, but can tell of its stall only once it has left. Two things were missing.

1. The tagger called its log complete past a frame that it still kept, and told of no parked frame's stall at all. That is [N7501](N7501-stall-of-held-frames-is-told-too-late.md), whose fix alone was not enough.
2. The verifier fixes when a packet was sent as it gives its run to the core, and did that up to a second past the log's complete time. A stall that was told later changed nothing.

**How it showed.** In simulated time, a tagger kept one frame while later ones went on. It held its complete time back, and told of the stall as the frame left. Stays of 650, 900 and 1,400 ms were still accused. Those of 300, 450 and 550 ms were not.

**Fix.** A tagger's run that needed its details goes to the core only once the log is complete past it. A run with a missing or overtaken packet always needs them.
They come with a later pull, so that costs no time unless the tagger keeps a frame. To make every run wait would have delayed the newest of each pull by one pull. That was reasoned, and not run.

**Not proven.** That this caused the three verdicts, since the run kept no packet's times. The longest times from the lab's source to its first link were 545, 342 and 635 ms.
So it may have caused two, and cannot alone have caused the third ([N7601](N7601-lab-times-each-stay-alone.md)). No test runs real programs and a verifier together through such a stall.

**Test.** `KeptFrames.N7600_*`. The first fails without the fix. The second demands that the stall hides no drop.
