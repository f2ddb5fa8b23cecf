# One testbed for the bugs' scripts

**The problem.** Each tester brought a harness, so a review counted eight, of 2,200 lines. 8b625f99 gave six of them `tests/testbed`. The two in `tests/finds` were still whole copies, of 841 lines, and the rest repeated several tools.

**The rule.** What knows nothing of a cluster's layout is in `tests/testbed`, once. A folder of `tests/bugs` adds its layout: which nodes there are, and who plays the links. `tests/live_check` shares nothing, since it is the independent check.

| Was | Is |
|---|---|
| The harness of `finds/plane`, a copy of the kernel's layout | Deleted. Its scripts are in `bugs/kernel`. |
| That of `finds/history` | The layout `bugs/history`, on the testbed, without the cuts that no script used |
| Five builders of UDP and TCP frames | `testbed/frames.py`. Old and new gave the same bytes for 200,000 random arguments each. |
| Two preloaded libraries for wrong clocks | `bugs/verdicts/clock_rig.py`. Old and new gave the same three clocks under a sleep, a step and a slew. |
| Four proxies, two readers of backups, three cuts of a gateway and three searches for false steps | One of each |

A tool that did nothing would leave a `Fixed` script passing, which is why we compared the frames and the clocks directly. We did not run the scripts against the programs that had their bugs.
Of the 407 cases that use a changed file, 403 passed, two skip on this kernel, and two failed for the machine's load. One of those was a fault of its script, [N7351](bugs/N7351-slow-flood-outlasts-its-traffic.md).

**Not taken: one class for every layout.** The six differ in what the tests are about: inline or in the kernel, one folder or many machines, the script or Linux as the links. Each also has its own limits for a start, which a common class would need as options.
Pairs of scripts that tell nearly the same story stay apart too, so that each can be read alone.
