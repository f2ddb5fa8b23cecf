# N620: a damaged manifest's run reaches the count of copies unchecked, and a time overflows

Status: fixed

**Found by.** CI, under UndefinedBehaviorSanitizer. The fix of [N424](N424-rerouted-copys-block-clean.md) brought it out.

**How it showed.** Without `--entry`, a mutated run with a time near the least integer overflowed in `Census::note_difference`. The manifest was refused all the same.

**Cause.** The driver gave each run to the first link's watch as it was read, before the tagger's stage had checked it. Once the watch did sums with a run's times, that mattered.

**Fix.** The stage hands a run on only after its check.

**Test.** `All/Mutation.DamagedInputIsRefusedOrHandled/runs`, under the sanitizers.

**Cost.** None.
