# N1008: a cut-off witness feeds its former function, and the packets read `inject`

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** Two functions, one a NAT, swapped witnesses while the first witness was cut off. It went on feeding the NAT, which now answered to the second. About 300 untouched packets read `inject at f1`.

**Cause.** `Proof::misdirected_by` knew that earlier settings can lead into another link, but not into another function.

**Fix.** A developer (a model) applied the rule of [N1007](N1007-new-key-lets-dead-witness-excuse.md) to functions as to links.

**Test.** `tests/bugs/verdicts/cut_off_witness_feeds_moved_function.py`.

**Cost.** While the inline witness of one changed function is down, and for 3 s after, an injection by another changed function reads `tap_blind`.
