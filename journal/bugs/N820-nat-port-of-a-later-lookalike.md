# N820: in capture files, a NAT that gives a packet the port of a lookalike just behind it can be accused, or drop that one and have its block read clean

Status: fixed

**Found by.** A tester (a model), on the real program. [N771](N771-dropped-query-behind-nat.md)'s fix caused it.

**How it showed.** A NAT gave one host port 1024, and another host sent the same bytes, with IP id 0, from its own port 1024, 5 ms later. If the NAT dropped the second, its block read clean and the first one's `tampered`.
If it dropped nothing, it was told of a `drop` and an `inject`.

**Cause.** Packets are entered up to 10 ms early, and `Interior::weigh` ranks an equal source port above order. More widely, a choice among lookalikes of new connections was taken for a fact: it vouched for the chosen packet, and it
taught a translation. So the same happened without any agreeing port, if a dropped packet came just before its lookalike.

**Fix.** Three rules, for translated datagrams in capture files. Live witnesses give no `timing_of`, and do as before.

- Time outweighs ports (`Interior::weigh_lookalikes`).
- A tie is a guess if another connection's packet could be the one. What a guess teaches is marked as guessed, so a packet that goes against it is unknown, and no finding.
- If a packet that a guess passed over never leaves, or a chosen one is harmed further on, no block in that run of guesses is vouched for (`Guesses`). A first reading finds this out.

Tried and changed: learning nothing from a guess made by order left 11 redirected packets vouched for, not 2. Starting the clock anew at any delay of 10 ms followed wrong ties. Letting a guessed translation outweigh time
starved the packets that had been passed over, until they read as held.

Counts from `random_lookalikes.py`, seeds 1 to 600 and 1001 to 1800, and 601 to 1000 with `--links`. Tagging is random, so they vary a little, and CI does not run it whole. A quarter have no `--entry`, and are unknown for that reason.

| 1,800 chains | Before | After |
|---|---|---|
| Harmed packet vouched for | 59 | 2 |
| Honest chain accused | 166 | 3 |
| One deed told as over two packets | 188 | 7 |
| Honest, with unknown blocks | 261 | 328 |
| Honest, all vouched for | 502 | 598 |

One chain that was only unknown is now accused, and one redirect that was among false findings is now vouched for. What remains is [N840](N840-nat-among-lookalikes-remains.md).

**Test.** `tests/bugs/captures/nat_dropped_later_lookalike_clean.py`, plain, with `--close` and with `--link`, and `nat_port_of_later_lookalike_accused.py`.

**Cost.** A chain with a NAT is always reconciled twice. After a real loss, the blocks of all lookalikes in that run are unknown, which in dense ones may be many; the finding names one of them. 21 of 502 honest chains that were all vouched for now
have an unknown block. A NAT that changes a translation which was only guessed gets an unknown block, and no finding.
