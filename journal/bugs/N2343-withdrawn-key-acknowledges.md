# N2343: An acknowledgement that the network has delayed is saved after its key was withdrawn.

Status: fixed
Class: SECURITY

**Found by.** A tester (a model), on the real programs.

**How it showed.** operations.md says that a change takes effect "only if its token is still good when the cluster saves it". A gateway's link failed as it sent an acknowledgement.
The key was withdrawn, and the incident read unacknowledged. Once the link recovered, it was acknowledged. It showed in 4 of 4 runs on aeb6e0c4, in one of which the withdrawal
had exited 0, and 1 of 1 before the fix of H702. The control passed once.

**Cause.** Only read. `pb::Acknowledge` has no credential, and the verdict group does not compare it with the withdrawals that it has saved.

**What closed it.** The command carries its account and the revision by which its token was taken. The ledger refuses it if it has saved a later withdrawal of that account. It does not know which token that was, so an innocent request of that moment gets a 503.

**Test.** `Acknowledgements.N2343_*`. We saw it fail without the fix. The tester's script passes.
