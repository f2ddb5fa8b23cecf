# H702: A withdrawn admin key still makes a new admin key that never expires, through a gateway that was briefly cut off or paused.

Status: open
Class: SECURITY

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** keys.md: "A withdrawal is confirmed like a token's." operations.md: "A named gateway refuses the old token once it reaches any group that has heard".
- **What happens:** a gateway is cut off or paused during `key withdraw`, which rightly exits 1 and names it. A request sent after that is saved by group 0 as the gateway returns. The trail shows `key withdraw: "leaked0"`, and 6 s later `operator key 'leaked0': key add { name: "heir0" scope: ADMIN`. The manual grants such a gateway up to 31 s, but here the group that has heard does the work, and the new key never expires.
- **Cause:** `OperatorApi::submit` (gateway/operator/api.cc) sends only the author's name, and `execute` (control/commands.cc) does not check it.
- **Runs:** 3 of 3 with a cut; 1 of 3 tries with a pause. Control passed. **Fix:** put the token's hash or the session key's version in the command, and have group 0 check it.

**Test.** `tests/finds/clients/withdrawn_key_makes_key.py`, which is expected to fail.
