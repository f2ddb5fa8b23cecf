# N4607: On a card, frames get past a tap unnoticed behind a filter that is gone before the tap looks.

Status: open
Class: CLEAN

**Found by.** A model that [reviewed](../test-reviews-ports.md) the fix of [U6](U6-frames-get-past-kernel-tap.md), and had written none of it.

**How it showed.** On a bridge device, whose counter the tap treats as a card's, a filter was put before the tap's, took one frame past it, and was removed. The tap logged neither the frame nor a lapse.
It takes `CAP_NET_ADMIN` in the tap's namespace. By reading, the same holds for XDP and tcx, and for the slack at `tx` behind a shaper or a guest's ring.

**Cause.** News of a filter only makes the next sample ask what stands before the program now.

**Cures that were weighed.** To doubt a card after any news of its filters would blind it whenever another tap attaches there. The news gives each filter's priority and program, and whether XDP is on, so a tap could doubt only for those of strangers.
Tcx sends no news. Its revision shows that something came and went, but not what.

**Test.** `AuditTest.Open_N4607_*`.
