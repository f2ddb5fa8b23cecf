# K63: when a failover overruns the taps' logs, the heir falls behind and loses much more than the gap

Status: open

**Found by.** The project's own documents admitted it.

**How it showed.** `bench failover` at a million packets/s with logs of 64 MiB. It has not been run since the verifier's rewrite.

**Cause.** Probably that of K58.

**Fix.** Nothing was tried. It costs coverage and gives no wrong answer: what is lost gets its record. The fix is that of K58, which is work on speed.

**Test.** `HeavyChain.Open_K58_K63_LosesOnlyWhatItsTapsLost`, expected to fail. The simulator does not count CPU, so the test
gives each step a fixed long time; it shows the outcome, not the cause.

**Cost.** None.
