# K5: a link drops what a kernel tagger's full ring has missed, and no verdict tells of those packets

Status: fixed

**Found by.** The project's own manual, from reading the code.

**How it showed.** It had not been run.

**Cause.** The tagger's misses had a record only if the exit was missing packets too.

**Fix.** That of N5: the tagger's lapse alone gives the record. No tap saw the packets, so nothing more can be said of them.

**Test.** `UnloggedSpells.WhatAnyOneTapDidNotLogGetsOneRecord`, at the tagger.

**Cost.** None beyond N5's.
