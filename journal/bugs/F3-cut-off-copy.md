# F3: A backup during which a leader changed could restore to no verdicts at all

Status: fixed

**Found by.** A tester (a model), on the real programs. The figures below are from its runs.

**How it showed.** The group's leader was drained between two pieces. The restored cluster had 0 of 60,000 verdicts, and said
`healthy`.

**Cause.** The backup began the group again, with new members. The drained node was only in the abandoned copy, but kept its first
piece as if it were whole. It was restored last, so it won.

**Fix.** `BackupLoader` erases a group whenever it begins again, and takes only a copy that runs from piece 0 to its last, all of
one moment. Otherwise the restore fails before anything changes.

Reading the code showed a second way to a bad copy: a retry kept the copy's name, so a leader that came back could add its old
pieces to a newer copy. Each try now has a new name.

**Test.** The `Loader` tests, and `BackupsInTurmoil`. The tester's script passes.

**Cost.** None. The format is unchanged, and older backups with abandoned copies restore whole.
