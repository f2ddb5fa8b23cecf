# U44: A tagger's tcx program stays for good on an interface that moves to another namespace.

Status: open
Class: OTHER

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

A tagger's tcx program stays for good on an interface that moves to another namespace. It passes every frame.

**Test.** `SentGatesTest.Open_U44_*`.
