# Monthly reports

**The problem.** A month's evidence was an export of every verdict: 53 GB for one pilot's tenant (not our own run). It also went when the verdicts expired.

| Question | Options, weighed by a developer (a model) | Chosen |
|---|---|---|
| Who makes it? | The CLI, from `/hours` and `/incidents`: nothing could sign it. A job at each month's end: state to keep, and to repeat after a fault. | A gateway, on request |
| Its format | A new one, with a checker of its own. An export that is all header: the same key, hash, seal and command. | The second |
| A file for each tenant? | A tenant may have thousands of chains in many groups, so 1 MB would not hold, and one silent group would stop all. | One for each chain |
| Very many incidents | List all: no bound. List the first: a month of congestion would push out the one attack. | Count all, and list from the gravest down, in three searches |
| What it cannot know | Refuse, or say so. | Signed `shortfalls`, and exit code 3. Only a ledger that does not answer is a refusal. |
| The plot | 744 hours are too thin to point at. A tampered block may be a millionth of its day. | A bar a day, and a dot for any finding |

A simulated month of 744 hours is saved, expired and reported on three times in 0.3 s, and one of 4,001 incidents in 0.9 s (`MonthlyReports.*`, on a shared machine).

**Not done.** Changes of settings come from group 0, which keeps a chain's latest 64. The report says when that is too few.
