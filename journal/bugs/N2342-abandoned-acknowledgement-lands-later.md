# N2342: An acknowledgement whose client has hung up replaces a later one that was confirmed.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs.

**How it showed.** operations.md says that such a change "is never made after a change that you begin later". A client gave up on "false alarm" at a paused gateway, and got 200 for
"a real attack" at the other. Once the first resumed, the incident read "false alarm". It showed in 2 of 2 runs on aeb6e0c4, and 1 of 1 before the fix of H1104. The control passed once.

**Cause.** Only read. Acknowledgements go straight to the verdict group, with no turn. Neither `save_acknowledgement` nor `OperatorApi::record` looks whether the client still waits.

**What closed it.** An acknowledgement names the last one that its gateway read, and the ledger saves it only onto that. The gateway looks whether its client still waits after that read. So a later request either was read, and the client had gone by then, or makes the ledger refuse. On a refusal the gateway reads again, up to five times, so two colleagues' notes are still both saved.
Group 0's turns would also serve, but need a queue at every verdict group's leader.

**Test.** `Acknowledgements.N2342_*`. We saw it fail without the fix. The tester's script passes.
