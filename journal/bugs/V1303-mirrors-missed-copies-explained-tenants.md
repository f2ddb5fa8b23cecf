# V1303: A mirror's missed copies are explained as the tenant's own loss

Status: open
Class: WRONG

**Found by.** An outside tester (a model), on the programs of 144d76e4. All that follows is from that report, and no figure is from a run of our own.

**How it shows.** As the title says.
Steps: Stop a `mirror = true` function's copies for 30 s. All packets reach the exit.
Expected: That the IDS got no copies, and that the packets may have arrived.
Got: "They were lost", "the chain lost 55% of its packets", and nothing on the blind IDS. Altering only the copy says "What arrived was not what you sent".

**Test.** None in this repository fails for it yet.
