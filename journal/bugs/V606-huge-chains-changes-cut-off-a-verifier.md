# V606: A huge chain's earlier settings pass 32 MiB, and its verifier then hears nothing more, for any tenant

Status: open
Class: CRASH

**Found by.** An outside tester (a model), on the programs of 144d76e4. All that follows is from that report, and no figure is from a run of our own.

**How it shows.** As the title says.
It showed in 2 of 2 runs, and its control passed 1 of 1.

**Promise.** B16: one tenant does not delay another. The chain is within the stated limits, and the cluster accepted all 32 changes.

**Seen.** A chain of 1.2 MB, whose taps were down, was changed until that was refused. Its verifier logged "a message of 38918053 bytes passes the limit", and another tenant's new chain on that server got no verdict.
With a chain of 1 MB the record still fitted, and a neighbour's reader fell behind 26 times during the changes.

**Cause** (the message was seen; the rest was read). `is_full` in src/control/earlier.cc allows 32 earlier settings of any size, and `add_page` cannot split a record. By reading, the verifier never catches up, since it never gets the record; its lease then ends after
2 minutes, for all its chains; and no snapshot or backup of group 0 can carry that row.

**Fix.** Limit the bytes of a chain's settings, and of its whole record.

**Test.** None in this repository fails for it yet.
