# N790: a packet that was taken for a blocked copy's return could be harmed while its block read clean

Status: fixed

**Found by.** A developer (a model), in simulated seed 10001882 at `506842e`. It was not shown on the real programs.

**How it showed.** A link modified a keepalive. The finding was a stray, and the keepalive's block read clean with one policy drop.

**Cause.** The witness saw the packet leave before it entered, and marked it as an earlier copy's return ([N710](N710-early-copy-taken-for-a-return.md)). The entry went missing unlisted, and counted as a policy drop.
The verifier lets a harmed packet with no trace to the tagger spoil the identical ones that were in the chain then, but only if there were two or more. Here there was one.

The seed has passed since N710, and fails again with that undone. But a mark stands if a pull has closed its run, or the sides are over 1 ms apart, and a played story then gave the same false clean.
A first story did not: if the witness lists the entry as blocked, the two are paired. It takes another early packet of the connection to keep it unlisted.

**Fix.** A lone packet that went missing is spoilt too, while its block has no verdict. The block reads `identical_copies`, and the finding stays a stray.

**Test.** `AMistakenReturn.ThatIsHarmedFurtherDownSpoilsItsOwnBlock` has 12 stories, which all read clean without the fix. `ThatArrivesCostsItsBlockNothing` is the honest one.

**Cost.** If a true return is harmed just as an identical packet is blocked unlisted, that one's block is unknown too. A deed after the block's verdict is still [K3](K3-blocked-packet-turns-up-late.md).
