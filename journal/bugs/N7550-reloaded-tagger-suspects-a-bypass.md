# N7550: After a reload, a tagger in tcx can take some of its `rx` points for bypassed, so their chains read `tap_blind` for about 4 s.

Status: open
Class: CAUTIOUS

**Found by.** An outside tester (a model), in [the last check of the promises](../promise-check-of-0.7.0.md), on 316a6b6e.

**How it showed.** `tests/live_check --attach plain --seed 102 --seconds 70 --faults rolling_upgrade flood_tap control`. A tagger with ten VXLAN devices as `rx` points went on with all its logs.
Half a second later it logged "frames get past its program" for three of them. One of those had carried no frame at all. Each chain got a blind stray of 0.5 to 0.6 s, and blocks of unknown contents for over 3 s more.
Nothing else had touched that tagger. No deed went unnamed. The manual says that a reload misses no packet.

**Likely cause,** by reading only. The successor attaches its `hold_received` to tcx after the handover, while the predecessor's is being removed. If both fall between two samples of the audit, the revision has risen by two while each list lacks one program.
`Tcx::List::hides_changes_since` then allows that a stranger came and went, and a link without exact counters cannot refute that.

**Plan.** Hand that program over as the first one is, by a replacement.

**Test.** None fails for it. It did not come back in a second run at plain points, with a lighter load.
