# K63: when a failover overruns the taps' logs, the heir falls behind and loses much more than the gap

Status: open
Class: CAUTIOUS

**Found by.** The project's own documents admitted it.

**How it showed.** `bench failover` at a million packets/s with logs of 64 MiB lost two thirds of its blocks ([failover.md](../failover.md)), before the verifier's rewrite.

A developer (a model) ran that again for 12 s, four times, on three cores. Of 234,000 blocks 14,700 to 15,900 were lost, which is 0.8 s of traffic, and all 19 tampered verdicts were still there in number.
So that loss no longer shows. The heir still took 9.6 to 11.2 s to be current, and a chain that gains nothing for 10 s is given up, so on a slower machine it may.

**Cause.** Probably that of K58.

**Fix.** None of its own: see [K58](K58-flood-and-tagger-crash.md), where not giving up was tried. It costs coverage and gives no wrong answer.

A busy chain is now [sifted in a gap's shadow](../who-pays-for-a-flood.md#a-chain-that-comes-back), which may be what the heir was slow at. That bench was not run again.

A false lead: with logs of 8 MiB and 50,000 flows the busiest chain read `no_evidence` to the end of the run. But it did so before the kill too. That tagger's log was too short to keep
its sums until they were asked for, and the bench's reference run has no limit on its logs.

**Test.** `HeavyChain.Open_K58_K63_LosesOnlyWhatItsTapsLost`, expected to fail. The simulator does not count CPU, so the test
gives each step a fixed long time; it shows the outcome, not the cause.

**Cost.** None.

**Measured again,** once, with the spill threads in: `--flows 250000 --rate 500000 --log-mib 12`. Most chains were current 2.5 s after the claim, but six were behind for 6 s, while the heir asked 15,000 questions. No deed was told that was not done.
Readers were behind even before the kill with logs so short, so this neither shows the bug nor closes it.

[Parking](../packets-that-some-taps-log.md) makes the packets above a blind tap cheap. This bench was not run with it.
