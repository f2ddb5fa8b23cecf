# N383: an IPv6 atomic fragment through conntrack read `inject`

Status: fixed

**Found by.** A tester (a model) gave the lead, and a developer (a model) reproduced it.

**How it showed.** A whole packet with a fragment header left a stock firewall without it. That read `inject`, although the firewall had `normalize`.

**Cause.** Neither packet was a fragment, so no join was looked for. As whole packets their headers differed.

**Fix.** Such a header is set apart from the others, if its reserved bits are zero. Taking it off or changing its id needs `normalize`. Adding it was allowed too, until
[N444](N444-normalizer-adds-fragment-header.md).

**Test.** `tests/bugs/kernel/atomic_fragment_accused.py` and `AtomicFragments.NormalizeMayTakeTheirHeaderOff`.

**Cost.** None.
