# U6: Frames that get past a kernel tap go unnoticed in a hook's first 0.2 s, behind a shaper's deficit, or on a real card unless a whole flow is unseen.

Status: fixed
Class: CLEAN

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

Frames that get past a kernel tap go unnoticed in a hook's first 0.2 s, behind a shaper's deficit, or on a real card unless a whole flow is unseen. They can then read clean, or accuse. No card was run.

**Cause.** The audit compares the program's count with the link's. In three cases the counts have slack: while the first five samples set their base, while frames wait or were lost behind a `tx` hook, and always on a card.

**Rule.** Counts with slack cannot show that an earlier program took nothing. So while XDP or another's filter or program runs before the tap's, such a time is not watched. A point on a card, a bridge or a tunnel device is then never clean.

Two things keep that rare. Where Linux has tcx, a tap goes ahead of other filters as it attaches, and again after any such lapse. And where no frame can wait behind the hook, one sample at the attachment sets the base, so there is no opening.

**What lost.** To doubt every opening in which the base rose: a busy guest's ring raises it at each reload.

**What no count shows.** With nothing before the tap, a frame gets past only by `PACKET_QDISC_BYPASS` or `bpf_redirect_peer`, which take privilege in the tap's own namespace. Whoever has that can put in as many frames as the slack of that moment.
The counts are then the same as an honest queue's. A steady flow of them is noticed, but on a card only if the tap sees no other frame. The manual states this. No card was run.

A filter that is gone before the tap looks was not noticed either: [N4607](N4607-brief-filter-on-a-card.md).

**Test.** `BalanceTest.U6_*` and `AuditTest.U6_*`. The card's was expected to fail before. The others fail with their rules taken out.
