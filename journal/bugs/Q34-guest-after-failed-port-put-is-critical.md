# Q34: A guest that starts after an unconfirmed `port put` is a critical `inject`

Status: open
Class: WRONG

**Found by.** An outside tester (a model), on the programs of 144d76e4. All that follows is from that report, and no figure is from a run of our own.

**How it shows.** It needs the verifier to reach the tap meanwhile.
It showed in 3 of 3 runs, and its control passed 2 of 2.

**Q15, Q26, Q34 and Q35** (B26, B16, Q5, Q6) lie in `Bindings`. Q35 contradicts ports.md: "A name that the tap has never found is blind". With the whole server cut off, Q34 gave no finding. *Fix:* as their rows say.

**Plan,** which is untried. Tell the verifier each tap's version of the rows, and doubt a port's packets while its tap lacks a row that group 0 has.

**Test.** None in this repository fails for it yet.
