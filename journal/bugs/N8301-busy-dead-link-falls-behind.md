# N8301: a dead link under 24,000 packets/s takes most of a core, and its chain's verdicts trail by over 4 s

Status: open
Class: LATE

**Found by.** A developer (a model), in `tests/bugs/core/heavy_loss_is_told_in_full.py --loss=100`. A tester (a model) had it as a lead on 144d76e4.

**How it shows.** With three functions and the last link dead, the list was 6.2 s old at the median and 7.9 s at worst, and the verifier took 0.76 cores. Every drop was told, and a neighbour was 1.3 s behind at worst. The machine had three times as many runnable threads as cores.
With 20% loss the same chain was 1.4 s behind, at 0.18 cores.

With a drain and a kill besides, the chain fell so far behind in one run of two that it was counted. It then told 488,823 of 492,937 drops. We did not trace that. A count's seams go by rough times, and the loss is 170 ms of traffic.

**Cause.** Each tick looks at every packet that waits, at each hop above the dead one: 3 s of traffic at six hops. `Counter::resolve` is a sixth of the time, and thinning the copies for each checkpoint about as much.

**Tried.** The way back's packets made the dead direction's entries into classes, which cost more in each tick. Without that the median went from 7.3 to 6.2 s.

**Not tried.** To settle a packet's entry when its exit is settled, in place of asking in each tick. To take fewer checkpoints of a crowded chain.
