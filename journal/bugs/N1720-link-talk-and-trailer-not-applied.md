# N1720: a change to only `link_talk` or `trailer` in `allow` was ignored

Status: fixed
Class: WRONG

**Found by.** A developer (a model), in reading the code.

**Cause.** `chain apply` changes a chain only if it can describe a difference, and the description knew three of the five permissions. So a function kept a `trailer` that the operator had taken away.

**Test.** `Networks.EveryChangeIsDescribedAndOnlyThoseOfInstancesKeepTheLogs`.
