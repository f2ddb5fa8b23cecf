# N2881: Over 32 changes within one backlog push the oldest settings out, and the logs of those are never judged.

Status: fixed
Class: CLEAN

**Found by.** A model, as a lead. A developer (a model) showed in a simulated fleet that group 0 drops those settings, and did not run it on the real programs.

**Cause.** Group 0 kept 32 earlier settings, and made room by dropping the oldest. Whoever could change a chain could so hide its backlog.

**Fix.** With 32 waiting, an operator's change or new key is refused until the verifier has caught up. One that takes a tap away is not, since the verifier may be waiting for that tap. Nor is an expulsion, or a tap's new address.
Those have room for 16 more, and past that stated limit there is a gap as before. A higher limit alone would only have moved the bug.

**Cost.** A script that changes a chain 32 times with no calm between must then wait up to 45 s, or until a chain that is behind has caught up.

**Test.** `Earlier.N2881_*` failed without the refusal.
