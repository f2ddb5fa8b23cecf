# N444: a function with `normalize` could add a fragment header to a whole IPv6 packet, and the block was clean

Status: fixed

**Found by.** A tester (a model), on the real programs. The fix of [N383](N383-atomic-fragment-accused.md) caused it.

**How it showed.** The function put on such a header, with four bytes of its own as the id. Before that fix it read `modify`.

**Cause.** The rule went both ways, although conntrack only takes the header off.

**Fix.** No permission allows putting it on. Taking it off, or changing its id, needs `normalize` as before.

**Test.** `AtomicFragments.NoFunctionMayPutTheirHeaderOn` and `tests/bugs/kernel/normalizer_adds_fragment_header.py`.

**Cost.** None.
