# N720: the encoder of taps' answers overflows a signed number if two runs' times are centuries apart

Status: fixed

**Found by.** The fuzz target `lies`, in a run of ten minutes. The other six targets ran for as long with no fault.

**How it showed.** UndefinedBehaviorSanitizer stopped the target in `find_mirroring`, after about 370 inputs.

**Cause.** It subtracted two times as signed numbers, where the rest of the codec wraps. Only the target's lying tap has such times, and no decoder runs this code. But the stop kept the target from going further.

**Fix.** It wraps too. The difference is only a guess, which is checked before it is used.

**Test.** That input is now a seed of `lies`. `LyingTapSeeds.NeverStopTheVerifier` runs the seeds, and shows the overflow only under `make sanitize`.

**Cost.** None.
