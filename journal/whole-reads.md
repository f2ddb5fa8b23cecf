# When a read may call itself current or whole

**The problem.** Testers (models) got five signed files that checked as whole and were not: H309, H719, N2021, N2028 and N2029. Each route had its own rule. The
export knew of two wall clocks, but only for one kind of `until`. The report knew of one. Neither knew that the directory may be old, or a tagger silent.

**The rule.** An age comes from `LedgerAccess::complete_at` alone, which allows for the directory's. A signed date comes from `read_whole_until` alone, and must
hold on the gateway's and the leader's wall clocks. Hours and reports first make an empty read of verdicts, and take both from that.

These options were weighed by reading. None was built or measured, but for the chosen ones.

| For | Option | Outcome |
|---|---|---|
| N2028 | A 503 for the bare name of a removed chain | It misses streams and cursors, which would never hear `replaced_by`. It also refuses old periods, which are whole. |
| | The chain is as current as the directory | Chosen. It is one line. |
| H309 | Hold the chain's age back for a silent tagger | One lost server would make all the others' traffic read `behind`. |
| | `check-export` looks for the tagger's records in the file | The period would never be whole, even after the verdicts had come. |
| | The verifier reports a second age | It is exact, and needs no search. It changes three messages, and is the better design if they change anyway. |
| | The gateway looks for records of a silence that still lasts | Chosen. It relies on such a record at least every 2 s. |
| N2022 | Turn a duration into a date by the leader's present clock | It would pass both of the tester's cases, and still hide the hour before a step. |
| | The ledger's calendar places it | Chosen. |
| H721 | Begin each round where the last found no room | At 259 reads a round of 200 ms, the last of 5,000 streams would wait about 4 s. |
| | A queue, and no read without news | Chosen. In the simulator all of 768 streams had the incident within 2 s. |

**A wrong guess.** H719's report proposed the export's rule as the model. That rule was itself wrong (N2021).

**Left.** The rule trusts the verifier's age, which N2002 shows to be too low just after a tagger's pause.
