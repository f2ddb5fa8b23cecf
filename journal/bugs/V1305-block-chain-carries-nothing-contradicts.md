# V1305: A block of a chain that carries nothing contradicts itself

Status: open
Class: WRONG

**Found by.** An outside tester (a model), on the programs of 144d76e4. All that follows is from that report, and no figure is from a run of our own.

**How it shows.** As the title says.
Steps: Let a neighbour carry the MACs of a chain with `carries = "none"`, and jam that neighbour's link.
Expected: That the timing was disturbed.
Got: Both "no other chain's carried it" and "Carried by: another chain". It blames the setting.

**Test.** None in this repository fails for it yet.
