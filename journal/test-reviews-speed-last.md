# A review of a changed test, two closed bugs and edition 5's checkpoints

A developer (a model) that wrote none of these read them at be67e71f. It built and ran nothing, so each figure is the author's.

## The lossy chain's test is looser (40dfd0e0)

`Lateness.V1002_ALossyChainsRoundsAreToldWhole` allowed 6 to 15 checkpoints in one run. It now allows 31 to 95 in six runs together.

- **The commit says that the limit for a run is the same, and it is not.** No run has a limit now. The mean may be 15.8, and the run that failed with 16 passes unchanged. It could reach 28 if the other five stayed.
- **It still guards the fix.** With it the seeds gave 16, 14, 14, 13, 13 and 13, which is 83. Without it they gave 27, 21, 24, 22, 18 and 20, which is 132. Six seeds also see more than one did.
- **That new tags caused the 16 is a guess,** though the commit states it. The count without the fix rose too, from the old comment's 19 to 27. Both may be chance, and neither was traced.

A limit of 17 for each run, beside the sum, would pass all six and fail each of them without the fix. It has since been added.

## N9200's fix is right, and may leave two narrow cases (9aaff7b9)

The change only adds a stray, which counts no packets, so it can cause no false `clean` and no accusation. Only the first of the test's three causes needs the fix.
The table was held against each place in `attribution.cc` that writes a block's notes by time, and against `Judge::pass_over`, `ReplayedSends` and `LostTime`. No kind is missing. The doubt about a returned packet has no row, but it goes by no block's end.

These two leads were **not shown**. In each, an extra packet on the first link may be in no verdict.

- **A wall clock that has stepped forward.** For a round that is only partly saved, `Told::doubted` comes from `Judge::note_start`, which reads the mark's date by today's wall clock. After a step it is too early by as much, so a full core's doubt is dropped as before. A stray for every such extra packet would close that.
- **The row about a run that was not recovered** assumes that the run's blocks have yet to get their verdicts. If the last owner recovered the run and settled all its blocks early, and the heir cannot recover it, those blocks tell nothing more. No code was found that then makes sure of a `no_evidence` for that time.

Two smaller points. A function's own packets are made up only if the checkpoint's core goes on. And `Told::doubted` also rises with an owner's own doubted blocks, so not only an heir may tell the new stray.

## N8151's proof holds for "does not recur", and not for its cause

`program_to_start` does start the `chainwitness` beside the running program. Between the report (8947cf5a) and the build that passed (3a0bbda8), only `decide/teller.cc` changed in `src`, so no change to the tagger hid the bug. The script demands a loss, no finding, and as many `tap_overflow` packets, so its passes are not empty.

But the record does not know where the six failing runs were started. It gives two passes of the unchanged build, with five lost datagrams, and does not say that the machine was busy, as it was for the failures. The other two passes had N8066's fix, which changes the very check in question.
Six failures of six with no lapse at all do fit an old program better than a race. So the cause is likely, and "not reproduced" would be the exact status.

## Edition 5's checkpoints are still 0.7.0's (a99350bb)

Nothing was found that 0.7.0 could misread. `checkpoint.cc` is unchanged since 3a0bbda8. But **code that writes a format did change**, in two places that edition 5 does not reach:

| Change | What keeps it from edition 5 |
|---|---|
| The core saves shed shares, under two new flags (83c6d9af). | Both need the core's format 5, and edition 5 writes 4. A flag that is not set changes no byte. |
| A waiting answer's first byte is now its hop, where it was twice that and a flag. Blind gaps add to the saved losses. | `Recovery::saved_answers` gives none under edition 5, so the checkpoint keeps format 7. No release reads format 8. A build from before this change would misread it. |

19e5660e, which the commit blames, changes only when a chain steps. That it alone changed the three lines was not checked. They are the only lines of edition 5's golden files that differ from 0.7.0's, and this review did not have 0.7.0 load them.

83c6d9af's new things are all used only from edition 6:

| New | Its guard |
|---|---|
| The lapse `kShed` | It needs a shed filter, and a tap makes one only for a chain of edition 6. The kernel's shares come from that filter. |
| Tags by `TagHash` | `Namer` goes by the chain's edition, and a former key's by that key's own. |
| Orders in a pull | Only a `kShed` lapse causes one. A pull with none has its old bytes. |
| Levels in tallies | The verifier asks for them only for a chain of edition 6. |
