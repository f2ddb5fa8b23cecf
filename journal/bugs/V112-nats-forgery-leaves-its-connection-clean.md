# V112: A NAT that forges a segment in one connection and drops a packet of another leaves the first `clean` and unnamed.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 144d76e4. Six forgeries gave six `modify` findings that named the other connection, or none. These are not our own runs.

**Cause.** Inside a function that translates, any missing or blocked packet fits any extra one, and the two are told as one `modify`. The finding went to the missing packet's block alone.

**Fix.** A guess vouches for nothing. If the two halves are of different connections, the finding carries the extra one, and the verifier tells that as a sequel `inject` of its own connection, with `modify` under `or`.
If its bounds reach into a second block, or it becomes a stray, the blocks that lack the sequel are `late_or_injected`.

**What failed.** We first doubted the block of every injection that is a stray. That turned clean blocks unknown in 70 tests of plain deeds, whose stray already names the connection. Only a guess needs it.

**Not chosen.** Leaving the halves unpaired when the witness knows the translation. A NAT that sends one packet under another connection's ports would then count as two deeds.

**Cost.** A real change in a NAT whose witness cannot tell the connection has a sequel too.

**Test.** `ANatThatDropsAndForges.V112_*` fails without the fix, with and without `may_drop`. `tests/bugs/core/nat_forgery_leaves_connection_clean.py` is the tester's script. It has no mark, since it has not had 20 runs under load.

**It caused** [N8152](N8152-nat-that-drops-and-alters-is-said-to-forge.md), which is fixed.
