# G16: a tenant's second chain may name the first one's points, and blinds it

Status: fixed

Class: WRONG

**Found by.** A tester (a model), on the real programs.

**Cause.** A tap cannot tell whose a frame is at a place where one chain has a plain point and another has any. Only another tenant's plain points were
refused, and only those that an earlier command had made.

**Fix.** A command is judged by the points that all chains will have after it, whatever their tenant (`src/control/chain_rules.cc`). So one file can still hand a point from one
chain to another. A clash that an earlier release let in stays until one of the two chains gives the point up, and blocks no other change.

**Test.** `Commands.G16_NoTwoChainsHaveTheSameFramesAtATap`.
