# H1104: A change that got a 503 is made when the gateway's link mends, over later confirmed changes, so it erases verdicts and ends a confirmed token.

Status: fixed
Class: LOSS

**Found by.** A tester (a model), on the real programs of 27175e74. The figures are its own.

**How it showed.** A retention time and a token's rotation each got a 503 from a gateway that was cut off. Through another, the operator set `forever` and
rotated again. When the link mended, both old requests were applied.

**Cause.** The kernel goes on sending what a closed socket held, and group 0 applied a command of any age. A paused gateway that read a request after its client
had gone did the same.

**Fix.** Commands take [turns](../commands-take-turns.md), and a gateway sends one only while its client waits.

**Cost.** One more round trip for each change.

**Test.** `TwoGateways.H1104_*` and `Commands.H1104_*`. The tester's script passed on the real programs.
Its control passed too. Our own test failed with the fix switched off.

**Left.** Acknowledgements take no turns, so an abandoned one can still replace a later one: [N2342](N2342-abandoned-acknowledgement-lands-later.md).
