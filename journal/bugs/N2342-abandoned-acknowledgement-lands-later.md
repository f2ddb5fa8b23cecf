# N2342: An acknowledgement whose client has hung up replaces a later one that was confirmed.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs.

**How it showed.** operations.md says that such a change "is never made after a change that you begin later". A client gave up on "false alarm" at a paused gateway, and got 200 for
"a real attack" at the other. Once the first resumed, the incident read "false alarm". It showed in 2 of 2 runs on aeb6e0c4, and 1 of 1 before the fix of H1104. The control passed once.

**Cause.** Only read. Acknowledgements go straight to the verdict group, with no turn. Neither `save_acknowledgement` nor `OperatorApi::record` looks whether the client still waits.

**Test.** `tests/finds/clients/abandoned_acknowledgement_lands_later.py`, which is expected to fail.
