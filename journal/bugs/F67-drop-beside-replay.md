# F67: A drop beside a replay of the packet before it reads as a sure modification

Status: fixed

**Found by.** A tester (a model).

**How it showed.** With `tag` and `verify`, both on one link.

**Cause.** The replay stood in the dropped packet's place, and nothing asked whether it was a copy.

**Fix.** An extra packet that repeats one of the last eight to cross the hop makes the pairing loose, so the finding lists `drop` and
`inject`. A replay of an older packet still reads as a modification, as any packet in that place would ([K47](K47-kinds-blur.md)).

**Test.** `PlayedHops.ADropBesideAReplayIsNoSureModification`, which fails on the old code.

**Cost.** None.
