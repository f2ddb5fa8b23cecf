# Q35: A witness that is moved to a machine which never had its interfaces gives some 7,900 `reroute`s, while `status` is healthy

Status: open
Class: WRONG

**Found by.** An outside tester (a model), on the programs of 144d76e4. All that follows is from that report, and no figure is from a run of our own.

**How it shows.** As the title says.
It showed in 3 of 3 runs, and its control passed 2 of 2.

**Q15, Q26, Q34 and Q35** (B26, B16, Q5, Q6) lie in `Bindings`. Q35 contradicts ports.md: "A name that the tap has never found is blind". With the whole server cut off, Q34 gave no finding. *Fix:* as their rows say.

**Plan,** which is untried. Drop a node's kept bindings when it joins from another machine, so that a name which it has never found there is blind.

**Test.** None in this repository fails for it yet.
