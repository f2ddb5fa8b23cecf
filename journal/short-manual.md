# A short manual

## The problem

The manual had 65,000 words in 34 pages, nearly all in one folder. A review of release 0.4.0 found that it listed edge cases before it taught. No page said
how the whole works. The one walk-through with real functions shared its page with 3,000 words on offloads and permissions. An operator with a dead disk had to
join three pages. In the package, every link to the journal or the source was dead.

## Options

| Option | Why it lost or won |
|---|---|
| Cut the whole to 10,000 words | Most of the text is limits, formats and methods that still hold, and tests cite them. It is already terse, so a cut of five sixths would delete facts. |
| Put a summary on top of each page | A newcomer would still face 34 pages, sorted by component and not by job. |
| Seven pages by job, above a reference and the internals | Chosen. A reader can stop after the top. |

The top has 8,100 words, the reference 31,000 and the internals 27,000. **So the whole is no shorter.** What the top says was cut from the reference, but most of the top is
teaching that no page had. The dense tables of the reference and the internals were read and mostly left as they are.

## Choices

- Steps are on top, and their exceptions below. The reference links up to the steps, and does not repeat them.
- The top explains each of its few words where it first uses it. It does without round, run, spell, lapse and sequel.
- The deciding is taught by six lines of packets before its five rules.
- The two longest pages were split by topic, into permissions, chains and the placement of chains.
- The package now holds the journal (1.8 MB), and keeps the clone's layout, so that the same relative links work in both. Turning links into plain paths
  would have cost each known issue its entry. `tools/check-links` fails lint on a dead link or heading, and on a link from the manual to a file that is not packaged.
  The journal's own links into the source are still dead there.
- The changelog went from 8,700 words to 3,800. Nearly all the rest is upgrade steps. The lists of fixes went, since `journal/bugs` and the history have them.

## What running the examples showed

- The old walk-through promised `reroute 1 at router` and its connection. Followed promptly, it gave six more readings under `or`, and in one of two runs no connection.
  After 40 s it gave the promised line. A function that may drop can hold packets from before the chain began, so the doubt is right. The tutorial now says to wait.
- Every flag that the pages name was looked up in `--help`, and paths and names in the source. None was stale. Sentences were: a tagger that may lose what it holds, a memory
  limit that ignores control groups, and a tally of one commit's seeds. No tool finds those.
- The deployment was run with six loopback addresses for its machines, and without systemd. Pushing, `write-off`, the operator's token, `server admit` and
  `--new-authority` were not run again for these pages.

## The second cut

Three releases later the manual had 85,000 words, and the aim was 45,000. The text was already terse, so again little could go without a fact going too.

| Option | Why it lost or won |
|---|---|
| Delete the edge cases, since tests have them | A test shows a case, and does not say that the list is whole, or why a limit is what it is. |
| Put everything in headers | Right for a format. A mechanism that spans ten files has no one header, and a table is hard to read in a comment. |
| Formats in their headers, and mechanisms and edge cases in a README beside their code | Chosen. The manual keeps the rule in a sentence or two, and links to the cases. |

The manual now has 43,000 words. **Nearly all of the difference was moved, and not deleted:** about 4,700 words into headers, 26,000 into the folders' READMEs, 8,000 to the lab, which is no part of the product, and 4,700 of earlier releases' upgrade steps, which the package still installs.
Only the table of the operator's requests went, since `openapi.json` has each. What a user installs is half as long, and a developer has no less to read.
