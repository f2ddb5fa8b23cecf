# F13: After a restore, caches and the ledger disagreed on who was expelled, and the cluster stuck

Status: fixed

**Found by.** A tester (a model), on the real programs. The figures below are from its runs.

**How it showed.** Nodes refused a server that the ledger had never expelled, so `server admit` failed. In a second script the
gateway refused a ledger node that the backup needed.

**Cause.** Nodes kept their expulsions, and group 0 lost its own.

**Fix.** Group 0 learns them back (K68), so `admit` works. For the ledger node there is a circle: nobody can be told that it is
needed until it has voted. So nodes talk to a ledger node whose certificate was made after its expulsion, and `init` gives ledger
servers such a certificate each time. It joins the cluster only if a restore lists it. We first compared the time of issue, but a
renewal after a restore takes that from a clock that has gone back. The enrolment survives renewals.

**Test.** `Recovery.AnExpelledServerStaysOutUntilItIsAdmitted` and
`Recovery.ALedgerNodeThatTheCopyListsRejoinsOnlyWithALaterCertificate`. Both of the tester's scripts pass.

**Cost.** A removed ledger node that is given a new bundle can open connections before it is admitted. It holds the authority's
key anyway. The comparison is between the clocks of the set-up machine and a gateway.

**Since** [a restore founds a new incarnation](../incarnations.md), that code and its tests are gone. The case is now guarded by `Incarnations.KeepOutWhoeverTheBackupHadExpelled` and `tests/bugs/operator/restore_with_newer_member.py`.
