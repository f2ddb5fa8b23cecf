# N5202: Two simulated seeds read a few blocks as of unknown contents, for no cause that the checker knows.

Status: open
Class: CAUTIOUS

**Found by.** [slices.md](../slices.md) has the first. A developer (a model) met the second while running it again. Neither is traced to its cause, and no verdict is wrong.

| On b1382851 | What it shows |
|---|---|
| `simulate --seed 777013`, with the lab's part of d245676b undone. With that part it passes, which may be only other dice. | The first of a keepalive's packets, 1 s apart, reads `identical_copies`. The later ones are clean, and none was harmed. It may be a false match in [U33](U33-block-reads-identical-copies-though.md)'s filter. |
| `simulate --seed 777008 --spare-taps` | A link alters two packets just before an honest function, in a burst of new keys. Some blocks read `unchecked_change` there, as in [N4662](N4662-flagged-frame-seen-out-of-order.md). We guess that the packets entered under one key and left under the next. |

**Test.** None, since each change of the nodes' calls moves the seeds.

**Since.** [A sweep](../a-hundred-thousand-seeds.md) had 12 of the second kind in 91,000 seeds. The four that were read have passive taps and a changed packet above the function, and no new key is needed.
One cause, by the code, is the simulator's. It logged a plain copy of a flagged frame as leaving before it entered, and the witness refused it. It now keeps the order of later copies too.
Six seeds still show it, such as 7200000014308. We guess that there the plain copy came just before the flagged one.
