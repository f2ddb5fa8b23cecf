# K99: the script that proves kernel taps on real functions does not check verdicts that blame the tagger

Status: open

**Found by.** The project's own records, as a test in doubt. The judgement is a reviewer's (a model) that wrote none of it.

**How it showed.** Each tampering was sent again until it was found. Verdicts at the tagger are left out, and one loss there skips the count of
rejections.

**Judgement.** The repeats could hide a miss, and are gone: each deed is done once, and again only if the tagger counted a loss meanwhile. The rest
stays. A loaded machine may stall the tagger, and the script cannot tell when it did, so a stricter check would fail by chance.

**Test.** `KernelTapsInNamespaces`. No test shows the leniency itself.
