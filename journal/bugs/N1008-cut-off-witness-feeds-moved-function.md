# N1008: a cut-off witness feeds its former function, and the packets read `inject`

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** Two functions, one a NAT, swapped witnesses while the first witness was cut off. It went on feeding the NAT, which now answered to the second. About 300 untouched packets read `inject at f1`.

**Cause.** `Proof::misdirected_by` knew that earlier settings can lead into another link, but not into another function.

**What was tried.** None. A developer (a model) applied the rule of [N1007](N1007-new-key-lets-dead-witness-excuse.md) to functions as to links. That mended this case, but one witness's outage then hid another function's injections ([N1110](N1110-dead-witness-excuses-other-function.md)). That is worse, so it was undone.
The verifier knows only that a hop has changed. A fix would need to know which function each witness had before.

**Fix.** [An inline path never changes](../fixed-paths.md).

**Test.** `tests/bugs/verdicts/successor_chain.py --nat`.
