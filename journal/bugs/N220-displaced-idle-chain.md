# N220: an idle chain stays behind for good if a claim from its verifier's last life arrives late

Status: fixed

**Found by.** A developer (a model), in simulated seeds with no repeated packets and twice the faults.

**How it showed.** Readers were still behind 15 s after the faults. The verifier's two busy chains had recovered, and its idle one had not.

**Cause.** The ledger cannot order two lives of one verifier, so the late claim displaced the running one. An owner learned of that only when a write
was refused, and an idle chain writes nothing. Its reports of freshness were ignored meanwhile.

**Fix.** The answer to a report names the owner's chains that have a later epoch, and it claims them again. An empty write now and then would have done
too, at the cost of one for each idle chain.

**Test.** `IdleChain.IsCurrentAgainAfterALateClaimOfItsVerifiersLastLife`.

**Cost.** A field in that answer. The leader looks up each chain's epoch once a second.
