# N1442: a starved run told a drop of which the lab knew nothing

Status: open

Class: WRONG

**Found by.** A developer (a model), in one run of N1441's command on two starved cores.

**How it showed.** The lab injected a packet on the first link, which was rightly told. It was also told as `drop at ids>dpi`, in a stray with at least 15 other drops on that link, which the checker took. The lab lost 43,033 packets itself in that run.

**Cause.** Not traced, and the record was not kept. The lab may have held or lost that packet without noting it. Two more runs on one core, with `--strays 10`, did not show it.

**Test.** None, since it has not been repeated.
