# N2025: Once a chain is forgotten, an incident cursor that began with its name skips the next chain of that name, and does not say `expired`

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 2904ccd1.

**How it showed.** api.md: such a cursor "gives the rest of the old chain's incidents and all of the new one's". operations.md: "A read that reaches erased data
says so". Between two runs of `incidents --chain web --cursor-file`, the chain was tampered with, removed and forgotten, and a second of that name was tampered
with and replaced by a third. The reader got only the third one's `chain added`, and `current`. It was not told of the erased incident, nor given the second
chain's, which the ledger still held. It takes a short time for history, or a long absence. 3 of 3 runs, one of them on 27175e74; the control passed.

**Cause.** `TenantApi::find_chain` falls back to the newest chain of the name when the cursor's is gone, and `list_incidents` takes that as the first
of the line. `Gathering::start` calls `note_freed_chains` only if no chain is named.

**Fix.** If the cursor's chain is forgotten, the read begins with the first later chain of that name, and says `expired` by the rule of reads that name no
chain.

**Cost.** That one answer may say `expired` for another of the tenant's forgotten chains.

**Test.** `ForgottenChain.N2025_*`. It fails without the fix. The tester's script passed on the real programs, once with the trigger and once without.
