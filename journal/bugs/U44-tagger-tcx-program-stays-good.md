# U44: A tagger's tcx program stays for good on an interface that moves to another namespace.

Status: open
Class: OTHER

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

A tagger's tcx program stays for good on an interface that moves to another namespace. It passes every frame.

**Test.** `SentGatesTest.Open_U44_*`.

Its program no longer takes that interface's frames for a chain's ([N2860](N2860-moved-interface-logs-strangers.md)). To remove it needs a link, which a killed tagger would lose while it holds frames, or `CAP_SYS_ADMIN`, which the service lacks.
