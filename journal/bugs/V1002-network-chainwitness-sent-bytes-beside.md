# V1002: On that network ChainWitness sent 305 bytes beside each packet, against 41 in run C, and so added to the congestion. 221 were Raft's, 55 the verifiers' verdicts and 24 the witnesses' evidence

Status: open
Class: OTHER

**Found by.** An outside tester (a model), on the programs of 144d76e4, with 20% loss. The title's figures are not our runs.

**Our runs.** A developer (a model) used `bench cluster --attach kernel --rate 10000 --chains 7 --servers 1 --max-chain-rate 12000 --loss 0.2 --seconds 15`, where only the chains' links lose.
0.7.0 sent 548 bytes for each packet: 367 of Raft, 91 from the verifier to the ledger, and 80 in pulls. The target is 80 in all.

**Cause.** Each write with findings brings a checkpoint, so that no heir tells them twice. A lossy chain then saves about two a second, and each goes to every replica.
The core is 95% of one, with 100 to 370 kB. Of that 45 to 55 kB are exact, and the rest is Bloom filters of packets that may yet come out. The findings themselves take 4 bytes for each packet.

**We made it worse, and undid that.** [Settling old blocks singly](../giving-up-a-mac.md) split a lossy chain's rounds into more writes, and so it sent 609 to 740 bytes. Now a block with findings waits for its round. On a calm machine that gave 553 bytes against 639.
Beside CI, in alternating runs, it gave 507 to 664 (median 609) against 609 to 685 (642), in nine runs each, and 0.7.0 sent 491 to 604. One run of 70 s, before that change, sent 877, so a longer loss costs more.
With [the calm verifier](../test-reviews-speed-late.md) too, nine runs sent 506 to 597.

**One run had 2 wrong verdicts, and that is not traced** ([N9201](N9201-two-wrong-verdicts-at-heavy-loss.md)). It had `--seed 5` and CI beside it, and we had not kept their details. Fifteen later runs with that change had none, seven of them with that seed.
Of jammed and tampered servers' verdicts, 99.66 and 99.67% come within 2 s, against 99.68 and 99.61% before. Waiting only until 1.5 s gave 565 bytes.

**Options, none built.** The bytes are estimates, from saved checkpoints.

| Option | Bytes a packet | What stands in the way |
|---|---|---|
| Send only a checkpoint's difference from the last | About 200 | The exact part then takes 5 to 29 kB. But the filters would have to become lists that only grow at one end, and the ledger would have to patch checkpoints. |
| Tell drops with no checkpoint, and let an heir pass over those that were told | About 130 | After a lost log, a count or an abridged core, an heir may find other drops than were told. It could then tell one twice, or not at all. |

Neither reaches 80 in this bench, since the pulls alone take that: nearly every run has a loss, and so is fetched.

**Tests.** `HeavyHarm.Open_V1002_*` shows it, with 131 bytes of checkpoints for each packet. `Lateness.V1002_*` holds the rounds whole.
