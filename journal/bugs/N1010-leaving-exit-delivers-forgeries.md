# N1010: an exit that has just left delivers forgeries, and the chain reads clean

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** A chain's exit was changed. 2 s later a link injected 50 packets at the old exit. All reached the tenant, and no verdict told of them: the change's `unverifiable` time had ended after half a second.

**Cause.** An inline exit that has left forwards for 3 s, so that no packet on its way is lost, and nobody reads its log. By the code, that lasts longer while a tap of the new path cannot save the change. The same holds for a new exit that has learned a change and cannot confirm it, and for a joining inline witness whose next tap is a joining exit in the kernel.

**What was tried.** A developer (a model) fixed the wait without limit, [N1000](N1000-joining-exit-delivers-forgeries.md), and worked through three rules for the rest, without building them. Stopping the old exit at once loses honest packets. Counting what it delivers cannot tell a forgery from a slow packet. Calling the whole 3 s `unverifiable` takes clean verdicts from honest traffic at each such change, and still counts no forgery. A sound fix has the verifier follow the old and the new path side by side until the old one closes. It follows one version of a chain at a time.

**Fix.** [An inline path never changes](../fixed-paths.md).

**Test.** `tests/bugs/verdicts/successor_chain.py --forge`.
