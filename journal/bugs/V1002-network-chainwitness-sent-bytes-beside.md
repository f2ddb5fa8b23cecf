# V1002: On that network ChainWitness sent 305 bytes beside each packet, against 41 in run C, and so added to the congestion. 221 were Raft's, 55 the verifiers' verdicts and 24 the witnesses' evidence

Status: open
Class: OTHER

**Found by.** An outside tester (a model), on the programs of 144d76e4. All that follows is from that report, and no figure is from a run of our own.

**How it shows.** As the title says.

**Test.** None in this repository fails for it yet.
