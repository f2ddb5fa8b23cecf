# U42: Two restarts of 2 s within 30 s make a warning.

Status: fixed
Class: OTHER

**Found by** a model that listed what the project admitted, by reading. It was not run then.

**How it showed.** An upgrade also raised up to five `coverage_lost` incidents for a chain.

**Cause.** An incident was ranked by its span, and not by its unknown time.

**Fix.** It is ranked by the [time in which contents were unknown](../which-doubts-page.md). It takes edition 6. An upgrade reloads its taps, and no longer restarts them. Each true restart is still one `info` incident, as promise 4 demands.

**Test.** `ManyTaps.U42_*`, which replaces `Incidents.Open_U42_*`.
