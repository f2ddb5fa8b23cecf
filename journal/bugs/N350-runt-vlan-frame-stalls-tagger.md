# N350: a frame that ends in its VLAN tag was lost if a kernel tagger held it, and stalled its chain

Status: fixed

**Found by.** A developer (a model), from a lead that such a frame might lose its sweep.

**How it showed.** Beside 500 honest packets a second, 800 tagged frames of 18 bytes went out at a plain `tx` point. The tagger lost 700 of them and counted 1,741 stalls. With 20 bytes it lost none.

**Cause.** A held frame's sweep, and later its copy, are received by the hold device. Linux takes a VLAN tag off before any filter runs, and drops the frame unless two more bytes follow the type.
So the chain waited 200 ms for the sweep, and its log 500 ms more for the copy.

**Fix.** Such a frame is never held. It has no room for an IP header, so it overtakes nothing of a connection's. The next Linux host drops it, as it does with no tagger, and that is a `drop` on its link.

**Test.** `tests/bugs/kernel/runt_vlan_frame_stalls_tagger.py` and `GatesTest.AFrameThatEndsInItsVlanTagIsNeitherLostNorWaitedFor` failed before.

**Cost.** None.
