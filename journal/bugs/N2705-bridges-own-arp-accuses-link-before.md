# N2705: In capture files, the broadcast ARP of a bridge with `link_talk` reads as an injection by the link before it.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs of 041d469f.

**How it showed.** Promise 4. A bridge floods its own requests from both ports, so a capture of both directions at its input holds them too. Three requests are 3 `inject` at `tagger>bridge`. It is left of H816, where they accused the last link. H815's entry gives it as a cost.
The script showed it in 10 of 10 runs, and its control in 0 of 10.

**Cause.** Only read. `pass_unknown` logs chatter that reaches the exit at the first capture that has it, though the function behind that capture may have sent it.

**Test.** `tests/finds/field/bridges_own_arp_accuses_link_before.py`, which is expected to fail.
