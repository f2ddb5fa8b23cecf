# N6300: in about one simulated seed in 250, an injection soon after a doubted backlog is only doubted, where the audit wants a finding

Status: fixed
Class: TEST

**Found by.** A developer (a model), when a change of the ledgers' timing moved it into two of the suite's seeds: 47, and 3 with `--upgrade`. Seeds 1000 to 1249 showed the same complaint once without that change (1156) and once with it (1146). The first of those was not traced.

**How it showed.** `inject at ids>dpi missed with no excuse`. The verdicts have a `tap_blind` stray at that very millisecond. Nothing harmed is vouched for, and no hop is accused.

**Cause.** In all three traced seeds, four of five taps had restarted since the checkpoint, and the ledger had lost its leader and could not date it. With one clock left, the new owner doubts all until it first reads the taps, and extra packets for 3 s more. That is the limit N3381.
The audit counted its 3 s from the taps' last start or new log, which was 1.2 to 1.3 s earlier in the suite's seeds.

**Fix.** The audit counts from the end of a gap in which all taps but one truly restarted, and never from later than the calm's start.

**Test.** Those two seeds, while the timing lasts.

**Checked** by a second model, which wrote none of it. The audit is wider than it was, but only where all taps but one truly restarted, which is N3381's case. It takes the gap's end from the product's own verdict, so a gap that was too long would pass, up to the calm's start.
