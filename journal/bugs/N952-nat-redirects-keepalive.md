# N952: in capture files, a NAT that may normalize redirects a keepalive, and all reads clean

Status: fixed

**Found by.** A tester (a model), on the real program.

**How it showed.** Two connections sent like keepalives in turn, 0.5 s apart. The function sent the third of one to another port or host, and `verify` exited 0.

**Cause.** For a normalizer, every packet that has been read is put inside, even those far ahead. So each keepalive had an equal rival, and taught no translation. The rival was out of reach, so the tie was no guess either, which would have taught one.

**Fix.** Such a tie is a guess too (`Interior::weigh_lookalikes`), and a packet that goes against what it taught is not vouched for. Live witnesses never reach this code.

A first version made an exception where a stale lookalike was inside. A function could provoke that by blocking one keepalive, so it was taken out.
In 400 random chains whose NAT could normalize and drop, half of them with a redirect, those vouched for went from 14 to 7. One of the 7, with a stall, had been unknown. They belong to [N840](N840-nat-among-lookalikes-remains.md).

**Test.** `tests/bugs/captures/nat_redirects_keepalive_clean.py`, plain, with `--host` and with `--newcomer`. `--blocks` guards against the first version.

**Cost.** The finding for a redirect can be of the wrong kind, or count lookalikes too: in one of 600 random chains an unknown block became findings of about 17 packets. About 1% of honest chains that were all vouched for now have an unknown block.
Of 300 honest NATs that blocked packets and stalled, 6 are accused, where 7 were. Two of the 6 had been unknown.
