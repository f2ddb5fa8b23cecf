# N5750: While only one of two exits has heard of a new key, a migration's copies are a critical `inject`.

Status: fixed
Class: WRONG

**Found by.** A developer (a model), reading for [N5305](N5305-copies-lose-their-label-at-a-move.md).

**Cause.** The two exits logged one packet under two keys, and copies were paired by the names as logged.

**Rule.** That of N5305. A packet that has two names is paired by either, and the pairs are renamed with the core.

**Test.** `Migration.N5750_*`, which fails in all five cases without the fix.
