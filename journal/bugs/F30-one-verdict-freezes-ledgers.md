# F30: one verdict of 1.5 MB froze the ledgers, through restarts too

Status: fixed

**Found by.** A tester (a model), in this round's first check. Its figures are not my own runs.

**How it showed.** Its one finding had 300,000 alternatives. A majority of the replicas spun in applying it.

**Cause.** An incident searched its list for each alternative, and neither a verdict nor an incident had a bound. Looking for more of the
kind: a name of a megabyte in `dropped_by` was copied into every later verdict of a page, reads counted findings but not their size, and a
poll or a page of incidents had no limit in bytes.

**Fix.** Limits on a verdict's names, findings and alternatives, and on what a command's verdicts take when unpacked. A page that is already
saved is read with the excess left out. An incident names places until its findings take 8 KiB, and sums the rest by kind under "other
places". Reads, polls and pages of incidents stop at a few megabytes.

**Test.** `Limits.AVerdictThatReadersCouldNotTakeIsRefused`, `VerdictsAreWeighedAsTheyAreWhenUnpacked`,
`SavedAlternativesWithoutEndMakeASmallVerdictAndIncident` and `AReadOfLargeVerdictsStopsAtAFewMegabytes`. The tester's script passes.

**Cost.** The leader decodes each page once more. A command holds about 20,000 verdicts, where it held up to 80,000.
