# H1004: A manifest whose last run is dated years ahead makes verify spin without end, if a packet is missing and there is no --entry.

Status: fixed
Class: CRASH

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise.** docs/captures.md, exit code 2: "An error: a damaged file".
- **What happens.** With 300 packets, one of them missing, no `--entry`, and the last run dated 20 years on, `verify` was still running after 20 s. It needs well under a second otherwise. The `runs` fuzzer found it twice, first within 30 s. Probably one of U28's three.
- **Cause.** The fuzzer's stack is in `Core::State::advance` (src/decide/state.cc), which skips ticks of 50 ms only while `next_work` finds every counter and the teller idle. Which one stays busy was not traced.
- **Runs.** 2 of 2 on the real program; the control passed. **207f277 answers at once, so this is a regression.**
- **Fix.** Let `next_work` give a busy counter's next deadline. `could_be_from_a_tagger` can also refuse a run that is over `SteadyClock::kMaxGap` after the last.

**What we did.** A run that is over two hours after the last is refused, since `tag` never leaves over one. That ends this case. Many runs an hour apart still cost time in proportion, which is [N1972](N1972-a-far-time-in-a-manifest-slows-verify.md).

**Test.** `BadInput.H1004_*` has replaced the tester's script.
