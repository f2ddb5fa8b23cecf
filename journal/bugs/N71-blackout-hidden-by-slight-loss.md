# N71: Slight loss elsewhere hid a function's blackout

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** An IPS passed none of 42,000 packets while 0.08% were lost before it. There was no `blackout`.

**Cause.** A tampered verdict counted as traffic that had passed. It also lost the fact that a function was silent, since only
unverifiable verdicts had a reason.

**Fix.** Packets found dropped did not pass. A tampered verdict keeps `function_silent` in its page, unseen by readers. Merely
ignoring tampered blocks would not do: at this rate nearly all are. The new rules hold only for pages of version 3, since a stored
append must give the same incidents when applied again.

**Test.** `Incidents.LossOnTheWayAndAFunctionsOwnPacketsHideNoBlackout`, `Incidents.PagesOfVersion2MakeTheBlackoutsThatTheyDid`,
and `Notes.ATamperedBlockKeepsItsSilentFunctionForTheLedgerAlone` for the verifier's part.

**Cost.** Pages are of version 3, which older programs cannot read.
