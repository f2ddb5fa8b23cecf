# N9001: An honest "too big" error was once told as an injection, where a witness began to shed as a count ended.

Status: open
Class: WRONG

**Found by.** A developer (a model), in 1 of 320 simulated stories of [a review](../test-reviews-speed-first.md). It has not been shown on the programs.

**How it showed.** The error was told as a sequel of `inject` on the last link. With no shedding that story passes.

**Cause.** Not traced.

**Test.** None yet.
