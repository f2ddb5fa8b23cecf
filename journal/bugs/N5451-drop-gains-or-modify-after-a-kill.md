# N5451: After a kill on an overloaded machine, a `drop` may gain `or modify`, so `bench failover` exits 1.

Status: not a bug
Class: CAUTIOUS

**Found by.** A developer (a model), in [the runs of a failover's phases](../where-a-failover-goes.md).

**How it showed.** With `--flows 250000 --rate 500000 --seconds 14 --disturb-after 7`, at a load of over 100, one drop at `ids>dpi` read "drop or modify" in both kills of a recording. Two recordings of about twenty had it.
Its place, connection and count were right. Both runs had a trial change in `WorkTurns`, which only moves work between threads.

**Cause.** It is the edge that [N1564](N1564-handoff-changes-findings.md) leaves, and that its review found to be no bug. A drop lists `or modify` if its hop let an extra packet out up to 3 s before. An heir places its backlog by its first
round trips, so its bounds are up to 50 ms wider, and the edge moves by as much.

It showed once more, on 8 quiet cores, and so often because all those runs had seed 1. The seed fixes the deeds' times, though not their links. In a recording that printed them, the chain in question had a reroute and then a drop **3.029 s** apart.
The failing run's own deeds were not printed. In the simulator, an heir with round trips of 40 ms differs from the first owner at gaps of 3.02 and 3.04 s, and at no other from 2.8 to 3.5 s.

The deed is told once either way, with its true kind and hop, and no saved verdict changes. `bench failover` compares two clusters, and still exits 1 when it meets the edge.

**Test.** `NewOwner.N5451_ADropsOtherReadingTurnsOnTheOwnerOnlyAtItsEdge`.

**Checked** by a second model, which wrote none of it. The edge is real, and the test shows both its sides. That the failing runs were at it is an inference from their seed.
