# A second reading of the last fixes of wrong answers

A developer (a model) read these commits of another's, and ran nothing but the test programs. It found no false `clean`, false accusation or lost verdict.

| Commits | What was checked |
|---|---|
| 42336985, 57aa22fb, e1f5b9dd (N8087) | A filter's mistake only lets an exit pay an earlier period, whose own exits may pay later ones. So no honest entry is left over. While any entry is unnamed, each exit costs up to nine look-ups, which nobody has timed. |
| 48db5adc (N8077) | Twins that turn up count once, which errs towards excusing. A shed share's exits never turn up, so such a gap stands for any number of losses. |
| e2f4537a, 080ba4a4 (Q11) | A shed share beside a restart makes its spell mixed, so it is never `suspect`. One declared queue or switched link anywhere turns the check off for the whole chain, which is wider than it need be. |
| 4e8cf235, 1cc448a7, 2399497d, 889c36f2, c2fb9f7f, 5a9d9cfd | Read once. N8092's test begins its drops only after the look-ahead, as its comment says. |

The existing tests that it saw changed are as strict as before: `Open` marks were taken off, `Pieces.*` was split, and one loop has twice the seeds.
It did not read a2f31fd9, nor all the tests of 48db5adc, e2f4537a and 5a9d9cfd.
