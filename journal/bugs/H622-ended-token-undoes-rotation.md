# H622: A command sent with the old operator's token takes effect after that token has ended, so two rotations at once both succeed and one new token is dead.

Status: open
Class: SECURITY

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** operations.md: "A node acts on such news as soon as it hears."
- **What happens:** two `rotate-operator-token` at once both exit 0, and only one's token works. It was so in 15 of 20 pairs.
- **Cause:** only the gateway checks the token (`OperatorApi::guarded`). Group 0 applies the command without asking whether it has ended since.
- **Runs:** 3 of 3. 207f277 has it.
- **Fix:** put the token's hash in the command, and check it in `execute`.

**Test.** `tests/finds/operators/ended_token_undoes_rotation.py`, which is expected to fail.
