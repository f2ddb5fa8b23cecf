# N2343: An acknowledgement that the network has delayed is saved after its key was withdrawn.

Status: open
Class: SECURITY

**Found by.** A tester (a model), on the real programs.

**How it showed.** operations.md says that a change takes effect "only if its token is still good when the cluster saves it". A gateway's link failed as it sent an acknowledgement.
The key was withdrawn, and the incident read unacknowledged. Once the link recovered, it was acknowledged. It showed in 4 of 4 runs on aeb6e0c4, in one of which the withdrawal
had exited 0, and 1 of 1 before the fix of H702. The control passed once.

**Cause.** Only read. `pb::Acknowledge` has no credential, and the verdict group does not compare it with the withdrawals that it has saved.

**Test.** `tests/finds/clients/withdrawn_key_acknowledges.py`, which is expected to fail.
