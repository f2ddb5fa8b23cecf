# H716: When retention forgets a removed staged chain, its tenant is paged with a false critical incidents_missed.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** trying-a-chain.md, of a staged chain: "Its tenant gets no verdict, incident or push of it".
- **What happens:** a staged chain is removed, and retention forgets it. A receiver that never failed gets "retention erased incidents before they could be delivered", and a reader that kept up gets `expired`. It did not show when the chain went live instead.
- **Cause:** `free_chain` (control/commands.cc) sets `last_freed` for a staged chain too. **Runs:** 2 of 2. Control passed. **Proposed fix:** leave staged chains out.

**What we did.** Freeing a staged chain leaves no mark on its tenant.

**Test.** `Commands.H716_*`. The script that first showed it passes.
