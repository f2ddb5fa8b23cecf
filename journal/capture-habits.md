# What counts as a capture's habit

[capture-artefacts.md](capture-artefacts.md) let a difference pass if it was a habit of the file. Nine bugs later
(F97 to F100, N60 to N64), most "habits" had turned out to be guesses from one packet, or from a group that the link
chooses: a source MAC, one tunnel, the last TTL.

## The rule

There are three answers, not two (`Likeness` in `habit.h`).

| The difference is in | Answer |
|---|---|
| 31 of 32 frames, of a group that is a large part of the capture | The same packet |
| 16 frames or more, but not that | `not_captured` |
| Fewer | `modify` |

A later tester found the same mistake where the rule had not been applied: merging (N156), the form of an unfinished checksum (N155) and a
checksum's removal (N260). Merging is measured in bytes, since merged frames are few and long.

## Options

Only the last was built.

| Option | Why not, or why |
|---|---|
| Raise the old thresholds | The link still picks the group, and an honest host that sends and forwards is then accused. |
| Learn habits from matched pairs while streaming | More exact, but the first packets teach it, and verdicts are given before the file's end. |
| A first pass of full matching | It doubles the time, and matching needs the habits. |
| **Counts from each file alone, with a middle answer** | Cheap and known before the first verdict. A link can reach the middle answer, but never a clean block, without doing the same to most of the capture. |

The shares (31 in 32, a tenth, a quarter) are judgement. They were checked only against the 19 stored cases, which
give the same counts of verdicts as before, the 13 public captures, and 1,500 seeds of `MixedArtefacts`.
