# K98: the scripts with real clients run them again until one block is clean

Status: not a bug

**Found by.** The project's own records, as a test in doubt. The judgement is a reviewer's (a model) that wrote none of it.

**How it showed.** `report_coverage` repeats for up to 120 s.

**Judgement.** It repeats only while the client itself measures more jitter than `max_delay`, where timing cannot be read, and a fault may cost
coverage. Verdicts add up over the repeats, so a repeat cannot wipe out a finding. One clean block proves only that timing crosses real functions;
these scripts are no evidence for the coverage figure.

**Test.** `WitnessInNamespaces`, `KernelTapsInNamespaces`, `RealFunctionsInNamespaces`.

**Second opinion.** Another developer (a model) agrees: "A fault may cost time or coverage, never a right answer." In all three scripts the checks for findings come after the repeats, and cover their verdicts too. On a smooth path there is no repeat, and no clean block fails the script.
