# K99: the script that proves kernel taps on real functions did not check verdicts that blame the tagger

Status: fixed

**Found by.** The project's own records, as a test in doubt. The judgement and the fix are a reviewer's (a model) that wrote none of the product.

**How it showed.** Each tampering was sent again until it was found. Verdicts at the tagger were left out, and one loss there skipped the count of
rejections.

**Fix.** Each deed is done once, and again only if the tagger counted a loss meanwhile. Verdicts at the tagger now count like any others, unless it has lost packets or
passed them on unlogged, which a loaded machine can cause. Rejections are always counted, and may fall short only by the packets of unknown contents.
That a tagger loses nothing without a stall is checked by `faults` (K105).

**Test.** `KernelTapsInNamespaces`. It passed four runs of four at idle priority on a busy machine.

**Cost.** None.
