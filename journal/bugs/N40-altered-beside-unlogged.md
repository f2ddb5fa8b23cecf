# N40: A firewall alters a packet while its witness lets another in unlogged, and the block is clean

Status: fixed

**Found by.** A tester (a model), on capture files. Another developer (a model) pointed out that the live verifier shares the code.

**How it showed.** The original counted as a policy drop, and the altered form was excused as the unlogged packet.

**Cause.** A policy drop looked only at the lapses of the function's far side.

**Fix.** If the near side passed packets unlogged and an unexplained extra packet came out then, the drop is of unknown contents.

**Test.** `PlayedHops.APolicyDropIsNotVouchedForBesideAnExcusedExtraPacket`, which fails on the old code.

**Cost.** A few more unknown blocks during a watcher's lapses.
