# N7000: A connection that leaves a stalled CPU overtakes its held frames after a second, or after 16,384 packets.

Status: limit
Class: HARM

**Found by.** A developer (a model), as what [parking](../no-cpu-waits.md) leaves. A second model has checked the proof.

**How it showed.** A CPU stalled for 0.8 s with one frame that it had let go, and 20,000 more of that connection came by another. In six runs of six, 3,616 passed it. None was lost, and the chain was distrusted, so `status` says why it is not held.

**Proof.** Let a frame be in the backlog of a CPU that does not run, while later frames of its connection come by another.

1. No program can take a frame out of another CPU's backlog, or make that CPU run.
2. So each later frame is stored, dropped, or let past, or else its CPU stops taking frames.
3. A hold may not drop a frame. To stop that CPU stops other tenants' packets, and a card then drops them ([N6551](N6551-a-stall-spreads-to-other-cpus.md)).
4. Memory is bounded, and the stall is not. So at some count a frame is let past. Only that count is a choice.

The second is a choice too. A stalled CPU cannot be told from a frame that a removed qdisc has lost, and for that one a slow connection would wait for ever.

**Untapped Linux does worse.** With no tagger and a stall of 0.2 s, the very first later frame passed the stalled one, and 3,292 to 5,000 of 5,000 did, in six runs. With the tagger none of 5,000 did.
A hold does add to the frames that a stall can catch: those of up to one spell.

**Test.** `StalledGatesTest.OneThatFillsItsParkingQueue*` demands no loss and no silence. `StalledGatesTest.AFloodThatLeaves*` demands order below the bound.
