# N5300: A reload of a tagger, of a two-way chain's taps or of a NAT's witness hides the deeds of several seconds.

Status: fixed
Class: CAUTIOUS

**Found by.** A study (a model), whose reload hid 8 of 40 drops, and `bench cloud`, where one hid up to four deeds.

**Cause.** Only a witness or exit with one hook a side and nothing to remember handed its logs on. So did no tap with ports, since a tap that starts from its disk waits for the cluster to confirm them.

**Rule.** Each frame is logged once, by the old process or the new. [reloads.md](../reloads.md) has the design.

**Test.** `tests/bugs/kernel/reloads_hide_deeds.py`. Before the fix it told 12 findings for 1,440 deeds. Every test of `src/permit` also checks a restored snapshot.
