# F31: a saved verdict with an unknown reason aborted the gateway at each read

Status: fixed

**Found by.** A tester (a model), in this round's first check. Its figures are not my own runs.

**How it showed.** A server saved reason 31. The operator's list of incidents then stopped the gateway for all tenants.

**Cause.** Five bits hold the reason, and the table of names threw for the unused values.

**Fix.** A leader refuses an unknown reason or address family, and a range that runs past the block numbers. A reason that is already saved
is shown as `no_evidence`, and such a range is cut to fit, so that readers' programs can get past it. I did not add a name for it, since
that would break the published schema.

**Test.** `Limits.ASavedVerdictWithAnUnknownReasonOrRangeIsShownAsReadersExpect`, and the fuzz target `ledger`. The tester's script passes.

**Cost.** None.
