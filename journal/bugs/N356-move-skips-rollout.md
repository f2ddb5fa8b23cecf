# N356: an inline tap's new address took effect at once, which lost packets, above all after a restore

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** A tap was started on another machine under its name, and 50 of 7,000 packets reached it before it knew the chain. After a restore of a backup from before
a move, packets went to the old address until the moved tap was heard.

**Cause.** A rollout told taps apart by name alone.

**Fix.** A tap at another address joins there, and leaves the old one. So the chain waits for it, and the old path stays open for a while. After a restore, the backup's
address waits likewise, and is withdrawn when the tap registers. A registration now changes only that tap's addresses in a chain, since the other records may be the backup's.

We weighed having the restored chain adopt the remembered addresses. A tap that really is at the backup's address would then never be reached.

Three cases still switch at once: a move while other settings wait, which must not queue behind a dead tap; a restore that also changes the VNI; and the operator's own change
before the moved tap is heard. An old tagger cannot be told to stop, so what it lets in after 3 s reads `inject`. These were reasoned, and not run.
A tester then ran two of them (N413 to N415), and found that this fix caused N411.

**Test.** `Paths.NoTapIsSentToTheAddressThatAnotherHadInTheBackup` and the two tests after it. In `tests/bugs/operator`, `moving_tap_loses_packets.py` and `restore_sends_to_old_address.py`.

**Cost.** A move takes about 0.1 s longer. A move to another machine is two changes, the new key and then the address, so
`Agent.TapAtANewAddressChangesItsChainsOnceEvenIfTheOldProcessRuns` now expects exactly those two.

**Since then.** The design that this mended is gone, with its script. [incarnations.md](../incarnations.md#what-guards-the-old-promises) names the test that guards the promise now.
