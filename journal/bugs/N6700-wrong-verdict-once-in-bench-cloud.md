# N6700: One run of `bench cloud` counted a wrong verdict, and its details were not kept.

Status: open
Class: WRONG

**Found by.** A developer (a model), with `bench cloud --seconds 300 --seed 301 --json` at aed389eb, alone on 32 idle cores.

**How it showed.** Only as `wrong_verdicts` of 1. All 1,124 deeds were told, no block was of unknown contents, coverage was 99.4%, and `status` stayed healthy.
The bench names each wrong verdict on stderr, which the developer's script threw away. That is how [N5600](N5600-wrong-verdicts-once-in-singles.md)'s were lost, so the JSON should have them too.

So the class is a guess, and the lab may be at fault. By `lab/cloud/audit.h` it was a finding with no harm left for it, a port change's loss with no finding, a harmed block that was vouched for, or a wrong count.

**Tried.** Two more runs of that seed, side by side, had none. Their deeds differed, since the seed does not fix the machine's timing. Nine runs of other seeds, at earlier commits, had none.

**Cause.** Not known.

**Test.** None is possible yet.
