# H702: A withdrawn admin key still makes a new admin key that never expires, through a gateway that was briefly cut off or paused.

Status: fixed
Class: SECURITY

**Found by.** A tester (a model), on the real programs of 27175e74. The figures are its own.

**How it showed.** A gateway was cut off during `key withdraw`. A request with that key was saved by group 0 when the gateway came back, and made a key that
never expires.

**Cause.** Only the gateway checked the token, against its own copy of the state.

**Fix.** A command carries the hash of its token, or of its session's key, and the state machine checks that again. See [turns](../commands-take-turns.md).

**Cost.** None.

**Test.** `TwoGateways.H702_*`. The tester's script passed on the real programs.
Its control passed too. Our own test failed with the fix switched off.

**Left.** A withdrawn key can still save an acknowledgement, which group 0 never checks: [N2343](N2343-withdrawn-key-acknowledges.md).
