# Q2: Every CPU stopped for about 27 ms, again and again, in a tagger's first busy second

Status: open
Class: HARM

**Found by.** A review of 144d76e4 and its journal (by a model), from reading. It has not been shown on the programs. All that follows is from that report, and no figure is from a run of our own.

**How it shows.** Making one bank of a large ring takes 26 ms in which nothing else runs there, and any tenant's burst starts it (trying-the-waits.md).

**Plan,** which is untried. Make the large rings once at start from a pool for the whole server, or from smaller banks, so that no traffic triggers a long allocation; time CPU stops before and after.

**Test.** None in this repository fails for it yet.
