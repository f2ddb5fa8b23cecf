# N1501: without `--entry`, one drop among identical packets is told as three injections

Status: fixed
Class: WRONG

**Found by.** A developer (a model), who asked whether [N371](N371-captures-disagree-on-a-copy.md) was wholly fixed. It was 1 of 700 random chains, which the script counted and let pass. 207f277 has no finding there.

**Cause.** After the drop, the run's count ended at the next run's first copy. That end was marked unsure, but it still set the clock, 355 ms wrong. The next packets then seemed to come when nothing was sent.

**Fix.** The clock of the last sure end must say so too. Asking instead that the counts leave the packet over changed nothing, since they rested on the same end.

**Test.** `random_copies.py --seeds 129 129`. That script now fails if a deed is told as over two packets.

**Cost.** None seen.
