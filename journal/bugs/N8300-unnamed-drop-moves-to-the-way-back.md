# N8300: after a move beside a dead link, one drop is told on the honest way back

Status: fixed
Class: WRONG

**Found by.** The developer (a model) who fixed [V1101](V1101-move-in-an-outage-hides-deeds.md), in `tests/bugs/core/heavy_loss_is_told_in_full.py --loss=100 --moves`. No release had it.

**How it showed.** 470,137 drops at `f3>exit`, and one at `f1>exit`, which lost nothing.

**Cause.** Both directions end in one hop. The filter of unnamed entries mistook a packet of the way back, which paid off a drop of the way forward, and was then owed in its place under its own way.

**Fix.** An exit that takes an entry pays only a debt of its own way.

**Cost.** None.

**Test.** `UnnamedEntries.N8300_*`.
