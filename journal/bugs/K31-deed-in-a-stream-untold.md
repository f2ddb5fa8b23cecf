# K31: After a tap's restart or a new key, a few deeds in an unbroken stream of identical packets can go without a finding, in blocks of unknown contents

Status: open

**Found by.** The project's own list of known wrong answers.

**How it showed.** In 8 of 20,000 simulated seeds (the project's figure), most of them slips or the audit's. In seeded stories, 75 of 6,000.

**Cause.** A stream that met a blind tap may be out of step by as many copies as are in the chain at once, and nothing shows when it is in
step again. So that many are excused at each hop, however much later, and as it ends 3 s worth of extra ones.

**Fix.** The slips and the audit are mended ([two-gates.md](../two-gates.md)). Bounding the excuse by the copies between two other packets
was tried: it told 14 more deeds, and made 91 more stories accuse falsely or twice.

**Test.** `Keepalives.Open_K31_ADeedLongAfterARestartIsTold`.

**Cost.** This got worse as [K17](K17-untouched-keepalive-accused.md) got better: the old code left 46 stories untold, though in some of the
others a false finding stood in for the true one.
