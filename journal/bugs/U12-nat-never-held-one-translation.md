# U12: A NAT is never held to one translation for a connection that sends only lookalikes of other connections' packets.

Status: fixed
Class: CLEAN

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

A NAT is never held to one translation for a connection that sends only lookalikes of other connections' packets.

**How to see it.** no test

**Cause.** A tie among lookalikes teaches nothing, so there was nothing to hold the NAT to.

**Fix.** Two things hold whichever packet is which (`permit/lookalike_ends.h`): no more connections leave than entered, and no two leave as one. A packet that breaks either is in doubt, and in files so are all its lookalikes.
Two connections that trade their ports are not caught. Each receiver then gets the very bytes that it would have got, and an honest NAT that reorders two packets sends the same.

**Cost.** Two tables of at most 65,536 connections. Of 150 random NATs in `random_lookalikes.py --links`, 37 honest ones have an unknown block, from 35.

**Test.** `Lookalikes.U12_*`, which fails without the fix. The script that first showed the bug passes, with and without `--control`.
