# N840: in capture files, a NAT that may drop can still be misjudged where most datagrams differ only in their ends

Status: fixed

**Found by.** A developer (a model), with `random_lookalikes.py`, while fixing [N820](N820-nat-port-of-a-later-lookalike.md). It is what remains of N822.

**How it showed.** 3 of 929 honest chains were accused. In each, every packet was a lookalike and the NAT blocked 5%. In 2 chains that blocked too, a lookalike that was sent to another port than its connection's was vouched for.
An honest NAT behind a firewall that blocks lookalikes can be accused too, mostly beside a clock step or a stall.

**Cause.** Traced for one accusation: the first packet was blocked, so the first tie set the clock by the wrong packet, and the next ties had no rival in reach. Two others had a stall or a clock step.
The redirects were not traced. A connection whose packets were all blocked, or taken for others, has no translation to break.

**Earlier tries.** None beyond N820's, [N952](N952-nat-redirects-keepalive.md)'s and [N953](N953-nat-tied-to-blocked-lookalike.md)'s.

**Fix.** Lookalikes are counted as a family, and so are their connections: [the design for capture files](../captures-by-counts.md).

**Test.** `tests/bugs/captures/random_lookalikes.py --seeds 1601 1638` and `--firewall --seeds 1735 1748`.
