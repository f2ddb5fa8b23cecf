# N7100: A heavy chain may judge a tap's packets before it knows that the tap had stalled, and vouch for one that is harmed later.

Status: fixed
Class: CLEAN

**Found by.** A developer (a model), in seed 7100000024314 of [a sweep](../a-hundred-thousand-seeds.md) of ebd9b0e1.

**How it showed.** A firewall's witness paused for 2.7 s. Seven packets that had waited in it read as dropped by policy, in blocks that were `intact`, and later ones as `function_silent`. A link then altered one of the seven.

**Cause.** One answer of a tap's has its runs and its lapses. The runs went to the verifier at once, and the lapses only in `OwnedChain::work()`. A heavy chain's next step begins as soon as its last has ended, if any input waits, and so could have the runs alone.
The core then counted the packets' limits from before the stall. By the code any other lapse could be late too, and an honest hop could be accused. That was not shown.

**Fix.** A tap's lapses go to the verifier before its runs. At first that was done for one point at a time, and `Excuses.U8_*` failed: a function's legs then dated a lapse differently, and each had its count.

**Test.** `StallOfAHeavyChain.N7100_*`. Without the fix, 3 of its 12 timings had over 2,000 packets blocked or silenced that were not.
