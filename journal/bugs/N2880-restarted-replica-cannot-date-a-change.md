# N2880: If a wall clock is 2 s off, and both a verifier and its replica of group 0 were away across a new `may_drop`, earlier drops in its backlog get no finding.

Status: open
Class: CLEAN

**Found by.** A developer (a model), while fixing N2604, in the simulator alone.

**Cause.** A replica keeps the times of changes in memory, and knows them only if it was in step as they were made. Otherwise the verifier has only the wall clocks, which no tap confirms.
The drops then read `settings_changed`, and are never clean. By reading, the same holds for all in a backlog before a new path.

**Fix.** None. The verifier could ask the other replicas. If all have restarted, only the taps can say when they last had the old settings confirmed.

**Test.** `AnUndatedChange.Open_N2880_*`.

**Its class,** by a study (a model). The drops read `settings_changed`, and none is vouched for.

**Its class was CAUTIOUS** until a review of 144d76e4 (by a model, from reading). With a wall clock 2 s off, and a verifier and its replica away across a new may_drop, earlier drops get no finding.
Its plan, which is untried: Ask the other replicas of group 0, and then the taps, when the change was made.
