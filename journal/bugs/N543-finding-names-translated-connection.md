# N543: beside a new key or its witness's restart, a finding names a connection as the NAT made it

Status: fixed

**Found by.** A reviewer (a model), who asked why tests/live_check had been changed to accept such names. Promise T22 and the witness guide say that findings name the connection as it entered.

**How it showed.** A NAT takes 0.2 s, and a later link drops a fifth of the packets. Two new keys gave 12 to 14 findings with the NAT's address, in each of four runs, and 12 on 9bb1a7a.
Two restarts of the witness gave some too. With neither, none of 560 had it. Their kind and hop are right.

**Cause.** They are about packets that were inside the NAT as its witness's log began. No tie in that log says what they entered as, so
`Evidence::name_as_sent` left the name that the later tap saw.

**Fix.** A finding about a lost or altered packet names no connection if the packet was first seen below a NAT within 3 s of a time in which that NAT's witness was blind, and no tie renames it.
A replay of such a packet is part of [F113](F113-late-replay-behind-nat.md).

**Test.** `tests/bugs/verdicts/finding_names_translated_connection.py`, for the restart, and with `--key`. CI used to run only the second.

**Cost.** Those findings have no name, and so match every address in a search. That hides nothing.

**Since.** Deciding by counts has replaced that code, and F113 is fixed. In one run of each, none of 560 and 549 drops had the NAT's name, and 4 and 10 findings had no name.
