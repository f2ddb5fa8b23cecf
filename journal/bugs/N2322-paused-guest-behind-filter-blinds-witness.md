# N2322: Behind a tc filter that matches nothing, a guest that pauses blinds its witness, and its forgeries get no finding.

Status: open
Class: CLEAN

**Found by.** A tester (a model), on the real programs, with the fixes of issue 42.

**How it showed.** It breaks promise 4, and H401's fix caused it. A function behind tap devices read nothing for 0.8 s in every 1.5 s. In 3 of 3 runs none of 120 forged packets was told,
4,500 read `tap_blind`, and health failed, though the witness logged all 9,120 frames. With no filter, all 120 were told. The build before the fix told all 120 with the filter too (one run of each).

**Cause.** Only read. With a filter ahead, `Balance::write_off_losses` gives the ring no room, so frames that wait there for half a second are written off as dropped.
When the guest reads them they are a surplus, which at a tap device's `tx` is an excuse with no bound.

**Test.** `tests/finds/plane/paused_guest_behind_filter_blinds_witness.py`.
