# Q13: One unfinished VXLAN fragment turns a reload into a restart for all of that tap's chains.

Status: fixed
Class: CLEAN

**Found by.** A model that read 0.7.0. Another showed it on the real programs, with one stray fragment each half second at another tenant's point.

**Cause.** `Watcher::drain_last` handed nothing over while the reassembler had any fragment.

**Fix.** The reassembler goes to the next process with the logs, so a datagram whose fragments lie on both sides of the cut is logged once. Its list of abandoned datagrams goes too; a reload used to forget that, and with it a doubt.
The two processes number their slots and points differently, so each first fragment's owner goes by name.
The old process gives none up for its age once the points begin to change hands. Our first version did, and so lost a datagram in a slow handover, which a test on an emulated kernel showed.

The other way was a doubt for the fragment's own point. But the new process cannot tell whose an earlier half was, so it would have had to excuse its own incomplete datagrams, and a link could have aimed at that.

0.7.0 takes no fragments. If there are any, the chains that have a VXLAN point are listed where it does not read, and so restart as before. The others go on.

**Test.** `HandoverTest.Q13_*`. `tests/bugs/core/one_fragment_makes_a_reload_a_restart.py` is the tester's script. It has no mark, since it has not had 20 runs under load.
