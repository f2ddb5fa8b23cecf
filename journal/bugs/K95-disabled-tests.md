# K95: two tests of unfixed faults were disabled

Status: fixed

**Found by.** The project's own records, as a test in doubt. The judgement is a reviewer's (a model) that wrote none of it.

**How it showed.** Both `Streams` tests had `DISABLED_` names.

**Judgement.** The faults were mended, and both tests run with their workloads unchanged. The one of a long overload now has twelve seeds, and it and
`ADropEarlyInALongOverloadIsTold` also check the finding's range.

**Test.** `Streams.ADropEarlyInALongOverloadOutlivesTheVerifier`, `Streams.CopiesThatAreHeldWithinTheLimitAreNoDrops`.
