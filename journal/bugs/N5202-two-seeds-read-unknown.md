# N5202: Two simulated seeds read a few blocks as of unknown contents, for no cause that the checker knows.

Status: open
Class: CAUTIOUS

**Found by.** [slices.md](../slices.md) has the first. A developer (a model) met the second while running it again. Neither is traced to its cause, and no verdict is wrong.

| On b1382851 | What it shows |
|---|---|
| `simulate --seed 777013`, with the lab's part of d245676b undone. With that part it passes, which may be only other dice. | The first of a keepalive's packets, 1 s apart, reads `identical_copies`. The later ones are clean, and none was harmed. It may be a false match in [U33](U33-block-reads-identical-copies-though.md)'s filter. |
| `simulate --seed 777008 --spare-taps` | A link alters two packets just before an honest function, in a burst of new keys. Some blocks read `unchecked_change` there, as in [N4662](N4662-flagged-frame-seen-out-of-order.md). We guess that the packets entered under one key and left under the next. |

**Test.** None, since each change of the nodes' calls moves the seeds.
