# Q37: With several taggers an outage can be cut to 5 s, and an hour with one tagger down reads 0%.

Status: fixed
Class: WRONG

**Found by** a model that listed what the project admitted, by reading. It was not run then.

**How it showed.** See N4630 and N4632.

**Cause.** The ledger did not know whose block a verdict was. It bounded an outage by when the chain was last complete, which the other taggers kept recent.

**Fix.** A verdict names its tagger. An outage is bounded by that tagger's last block, and estimated by its own traffic. It takes edition 6. [The design](../coverage-by-outages.md) has the options.

**Test.** `Coverage.Q37_*` and `DrawnCoverage.*`.
