# N861: one altered packet among late ones gets dozens of `modify` findings

Status: fixed

**Found by.** A developer (a model), in a played chain, while testing an attempt at [N752](N752-slow-lane-after-a-new-key.md). It was not tried on the real programs.

**How it showed.** A firewall holds one connection's packets for 420 to 580 ms while others pass, and alters one. Up to 33 packets, in 24 blocks, were told as `modify`.
On a link, late packets that should read `drop` read `modify` in the same way.

**Cause.** The altered form was paired with a neighbour that was only late. When that neighbour arrived, it was taken for the next missing packet's altered form, and so on.
The pairing passed over a late arrival only if its packet had been given up as lost, and not if something had been taken for its altered form. The tally already knew both as late.

**Fix.** A late arrival is never another packet's altered form, whatever was decided about it.

**Test.** `LateNeighbours.*`, which fail without the fix. Of 1,200 seeded chains with slow hops, copies, new keys and up to three altered packets, 170 changed.
Each had fewer `modify` findings, and none had more harmed blocks vouched for. Each at the firewall now has as many findings as deeds.

**Cost.** None. The one finding may still stand on a neighbour's block, and the altered packet's own is then not vouched for.
