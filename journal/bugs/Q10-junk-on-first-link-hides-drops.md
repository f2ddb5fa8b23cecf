# Q10: Beside a million junk packets a second on the first link, 4 to 51 of 200 drops are told

Status: open
Class: CLEAN

**Found by.** An outside tester (a model), on the programs of 144d76e4. All that follows is from that report, and no figure is from a run of our own.

**How it shows.** As the title says.
It showed in 3 of 3 runs, and its control passed 2 of 2.

**Q10 and Q12** (B8, B9, T30). Q10's witness passed 14 to 20 million packets unlogged, even with four cores; the junk itself was told. Q12 fills the core's 400,000 places, and over a million packets read `no_evidence`. At 250,000 packets/s that chain was counted, and all 100 were told.
*Fix:* as their rows say. For Q12 a cheap one is to count a chain whose core is full.

**Plan,** which is untried. Shed a keyed share of the connections, the same at every tap, in place of the whole chain, so that the logged share is still judged and a link cannot know which it is.

**Test.** None in this repository fails for it yet.
