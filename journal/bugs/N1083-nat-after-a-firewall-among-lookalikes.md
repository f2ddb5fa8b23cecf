# N1083: in capture files, a NAT behind a firewall that blocks lookalikes can be accused, and a later drop vouched for

Status: fixed

**Found by.** A tester (a model), with random chains on the real program.

**How it showed.** The tester compared random chains before and after the fixes of [N952](N952-nat-redirects-keepalive.md), [N953](N953-nat-tied-to-blocked-lookalike.md) and N954. Of the honest ones, 303 stopped being accused, 7 began, and 127 stayed accused. The NAT need not be allowed to drop.

The tester left four leads, in which a harmed packet's block was newly vouched for. A developer (a model) ran each 40 times with both programs:

- The last link dropped a packet. Its block was vouched for in 16 runs, and in none before. Tagging is random.
- In three chains, a function sent a lookalike twice. Its block was vouched for in every run, and in none before. In one of them, a firewall between two NATs made the copy, and there was no finding at all.

The kind of fault is older than those fixes. In the test's chains, honest ones accused fell from 84 of 600 to 11. With `--drop`, the dropped packet's block was vouched for in 65 of 200 before, and in 66 after.
In the three of those that were read, the drop was reported in another block, and the chain got a false `reroute` and `drop` for each blocked packet.

**Cause.** Not traced in the code. With `--drop`, the verdicts show packets taken for earlier lookalikes, as many places back as the firewall blocked at the start. None of 100 chains was misjudged if it blocked nothing, or if each packet had its own IP id.
That those fixes caused the new cases is likely, but was not bisected. See also [N840](N840-nat-among-lookalikes-remains.md).

**Earlier tries.** None was tried, since no tester could have checked it. The earlier fixes stay, because they mended far more chains than they broke.

**Fix.** Lookalikes are counted as a family: [the design for capture files](../captures-by-counts.md).

**Test.** `tests/bugs/captures/nat_after_blocked_start.py`, plain and with `--drop`; for a copy, `nat_guess_harmed_later_clean.py --copy`.
