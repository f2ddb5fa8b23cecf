# N361: after a change of verifier, a keepalive that a firewall holds to within milliseconds of its period can read `inject`

Status: open

**Found by.** A developer (a model), in the played stories of [N229](N229-keepalive-that-leaves-as-the-next-enters.md).

**How it showed.** Six keepalives of 1 s pass a firewall that holds each for 999 to 1,001 ms. 13 of 1,500 stories end in a false finding.

**Cause.** Only seed 18 was traced. The witness listed an early copy as blocked, though it came out. Each later copy then took the arrival of the one before, and the last was left over.
The owner that saw it had begun to read after the blocked copy, and a checkpoint lists no blocked packets.

**Fix.** None tried.

**Test.** `SlowFirewall.Open_N361_NorIfItsWitnessTookOneForBlocked`.

**Cost.** None.
