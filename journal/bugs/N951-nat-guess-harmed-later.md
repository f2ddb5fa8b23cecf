# N951: in capture files, a wrong guess at a NAT leaves a harmed packet's block clean

Status: fixed

**Found by.** A tester (a model), on the real program.

**How it showed.** Two datagrams that differed only in their ends left a NAT in the other order. One was then dropped behind a firewall, altered, held, copied or given a TTL of 1. Its block read clean, and the other's `tampered`.

**Cause.** [N820](N820-nat-port-of-a-later-lookalike.md) doubted a run of guesses only if a packet went missing, and followed it only as far as the next function that may drop.

**Fix.** A guessed packet has a fate (`Original::Fate`), which passes to whatever later functions make of it. Any harm at any later point puts its run in doubt. A loss counts as policy only inside a function that may drop.

**Test.** `tests/bugs/captures/nat_guess_harmed_later_clean.py`, in six ways. `--twice` and `--blocked` passed before too: they guard a second NAT and an honest firewall.

**Cost.** The finding can still name the lookalike, while the harmed block is unknown. Guessed packets stay in memory for up to 10 s of the capture, in case a copy comes.
