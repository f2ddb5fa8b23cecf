# N2621: The page says that tampering on a link past a function with a selector was "On an earlier path", and marks nothing.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of d532ee2e.

**How it showed.** api.md, of a chain's page: "Its drawing marks where". The chain is like the example of networks.md: a firewall, a mirror, and an IPS that gets only TCP. Its settings never change.
A switch alters 10 UDP packets on `fw>exit`. In Chromium the headline is right, but the drawing has no mark and says "On an earlier path: ... altered between fw and the exit". 5 of 5 runs; the control passed.

**Cause.** Only read. `drawPath` (web/path.js) draws links only between neighbours in the list, and takes any other place for a former one. By the code the same holds for the link that a mirror is on.

**What closed it.** A link is also marked for findings that begin before a selector or a mirror.

**Test.** `test_n2621_*` in `tests/cli/page_details_check.py`. We saw it fail without the fix. The tester's script passes.
