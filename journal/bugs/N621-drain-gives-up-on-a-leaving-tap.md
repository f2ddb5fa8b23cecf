# N621: `node drain` gave up on a tap that was leaving its chain, and told the operator to move that chain

Status: fixed

**Found by.** CI. The script of [N513](N513-drain-blames-unrelated-dead-tap.md) failed by chance, when a new controller had yet to hear the other taps confirm a move.

**How it showed.** Just after `chain apply` had moved a chain away, `node drain` of the old exit exited 1 at once, with "only you can move or remove: acme/web". It never said "safe" wrongly.

**Cause.** A tap that is leaving still counts the chain as its work, and the command took any such count to mean that waiting was in vain.

**Fix.** The controller says when a tap is only leaving, and the command gives up early only if the controller says that the operator must act. My first guess was a race in the script,
but the manual promises a wait, so the script is unchanged.

**Test.** `tests/bugs/operator/drain_gives_up_on_leaving_tap.py`, which pauses the tagger so that it does not depend on chance. It fails without the fix.

**Cost.** If another tap of the chain is dead, the command now uses its whole `--wait`.

**Since then.** [Inline paths no longer change](../fixed-paths.md), so this cannot arise. The tests of a change in place went with that code.
