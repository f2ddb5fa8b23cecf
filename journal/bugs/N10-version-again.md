# N10: After two restores, the first by a fast clock, a settings version and its blocks' names could be used again

Status: fixed

**Found by.** The model that wrote `BackupsInTurmoil`, on running 400 seeds of it and not 24. It was seen only in the simulator.

**How it showed.** In 5 seeds a block came twice, under one log and version, with two sequence numbers.

**Cause.** A restore sets versions to its time in seconds. If the clocks of two restores gave the same second, the taps saw no new
version and kept their logs. The verifier then judged those again.

**Fix.** Taps and gateways remember each chain's latest version with its VNI (N82). If the restored chain's is not past that, it
gets a later one, and a new key. We first thought of keeping restores some seconds apart, but each change of a chain takes a
version, so no margin is enough.

**Test.** `Recovery.NoVersionComesAgainAfterARestoreByAFastClock`. No seed of the 400 repeats a name now. One of them, 389, fails
the test's last check, that the list grows within 3 s. Its taps overflow all the time, and its verdicts came a little later.

**Cost.** A tap or gateway that starts again only later is heard only then.
