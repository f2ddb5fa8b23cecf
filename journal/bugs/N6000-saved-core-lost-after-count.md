# N6000: If the settings changed in a counted time, the deeds that the saved core had yet to tell got no finding.

Status: fixed
Class: CLEAN

**Found by.** A developer (a model), with the tests of [N5700](N5700-count-just-after-new-key.md). One injection of 130 was missing in half the runs.

**Cause.** A count leaves those deeds to the saved core. That goes on only if some tap is still in the log that dates it, and after new settings none is.

**Fix.** A count moves the core's place on to each log that continues the last (`Place::move_on`).

**Test.** `NewSettings.N5700_HideNoInjectionFromACount`, with a backlog.
