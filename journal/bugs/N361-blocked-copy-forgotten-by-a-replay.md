# N361: after a change of verifier, a keepalive that a firewall holds to within milliseconds of its period can read `inject`

Status: fixed

**Found by.** A developer (a model), in the played stories of [N229](N229-keepalive-that-leaves-as-the-next-enters.md).

**How it showed.** Six keepalives of 1 s pass a firewall that holds each for 999 to 1,001 ms. 13 of 1,500 stories end in a false finding.

**Cause.** The witness listed an early copy as blocked, though it came out. When it later had one too many, it marked that as returned. The verifier
gave that arrival to the next copy instead, and so stayed a copy ahead of the witness. The last one was left over long after the mark had expired.
The first guess, that a checkpoint must list blocked packets, was wrong: most of these owners had read the blocked copy.

**Fix.** The hop sets a returned packet aside, so that no run takes it. That alone left 3 of 12 stories, in which the pairing gave it to a slow copy. So it
is also not paired with a packet that may have entered as it left. Of 3,000 fresh stories, 23 had a finding before and none has now.

**Test.** `SlowFirewall.NorIfItsWitnessTookOneForBlocked`.

**Cost.** One pass over each run that has a returned packet.
