# V1330: Smaller faults of the incident panel

Status: open
Class: OTHER

**Found by.** An outside tester (a model), on the programs of 144d76e4. All that follows is from that report, and no figure is from a run of our own.

**How it shows.** As the title says.
Steps: Smaller ones.
Expected: .
Got: A lapsed acknowledgement's panel offers "Acknowledge 12 packets", which can only fail. Later notes stand above earlier ones, and a note of spaces is saved. One deed's headline is split, and never gives the total. A stall reads "0 blocks of 0 packets". For 1.5 s after a recovery the panel can show an old count with no warning.

**Test.** None in this repository fails for it yet.
