# N1103: on a slow, quiet hop, a packet that is held past the limit reads `intact`

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** A link took 0.9 s at 30 packets/s. It held five unique packets 1.8 s longer, while 54 later ones passed each. No drop was told, and their blocks were `intact`. No tap had any trouble.

**Cause.** From reading the code: only `Hop::take` notes overtaking. On such a hop, runs of under 16 packets go missing whole and are paired later, so nothing counts as overtaken.

**Earlier attempts.** None was tried. It was found too late for a change to be tested.

**Fix.** The verifier is now [deciding by counts](../deciding-by-counts.md). Overtaking is counted on every hop, however slow.

**Test.** `tests/bugs/verdicts/slow_hop_hides_held_packet.py`.
