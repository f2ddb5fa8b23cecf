# V509: After a restore, a joined edge server that had lost its taps was a spare, and got another server's chain and key

Status: fixed
Class: SECURITY

**Found by.** An outside tester (a model), on 144d76e4. It is N3240 again, for a server that joined with a token.

**Cause.** That a server has had taps is a mark on its verifier's record. A restore erased the record of every node that the settings lack, and a joined server is in no settings. Its verifier registered anew, with no mark.

**Fix.** A restore keeps the nodes that their server's invitation lists, and marks every verifier that stays on an edge server, listed or not. They show as down until they have joined again, which is also true: before, a cluster that had lost such servers read `healthy`.

We first meant to keep a set of former edge servers. But a restore keeps the backup's edition, under which 0.7.0 must still read every row, so that would not have mended a restore of 0.7.0's backups.

**Cost.** After a restore, a joined server that is never to return must have its nodes removed.

**Test.** `Joining.V509_*`, and `tests/bugs/site/restore_makes_joined_edge_a_spare.py`.
