# N360: after a change of verifier, a function that holds every packet for about a keepalive's period can be accused

Status: open

**Found by.** A developer (a model), in the played stories of [N313](N313-keepalive-accused-after-two-restarts.md).

**How it showed.** An IDS held every packet 950 ms, six keepalives came each second, and a witness restarted after each verifier. About a third of the stories had a false `drop`,
of up to 59 packets, or a false `inject`.

**Cause.** A run does not wait that long for its packets, so their arrivals are paired later. The checkpoint did not call those old. In a replay the keepalives took
them, and so seemed to overtake the other packets, which were then past their limit.

**Fix.** In part. The seam now reaches over such arrivals, as far as they follow one another. That and the fix of N313 leave 5 stories of 600. In seed 192 an old arrival lay in the
seam's last run, where it must still be offered to a missing packet, and the clocks could not show that it came before the next copy was sent. The other four are not traced.

**Test.** `SlowIds.NorDoesThePacketThatAKeepaliveSeemsToOvertake` for what is mended, and `SlowIds.Open_N360_NorWhereverTheReplayBegins`.

**Cost.** One more pass over a hop's missing packets for each checkpoint.
