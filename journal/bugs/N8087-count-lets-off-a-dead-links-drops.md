# N8087: A chain that a dead link puts into a count has about a fifth of its drops in no finding

Status: open
Class: CLEAN

**Found by.** An outside tester (a model), whose report and runs these are.

It is CLEAN (deeds with no finding; no block of that time reads clean). Takes a dead link and little memory. **Not new**: 144d76e4 tells as few.

**Promise.** Issue 67: "a link that loses 1, 20 or 100% has every deed counted once", and "lost packets cost no more than carried ones".

**How it showed.** 15,000 packets/s, `memory_mib = 32`, the second link dead for 9 s, no fault of a node. 110,235 to 111,096 of 135,000 drops were told, in 4 of 4 runs (one with a kill); 144d76e4 told 111,057. With the default memory all are told. The `drop` warning is raised.

**Cause (by reading only).** A count's table has `bytes / hops / kBytesAnEntry` entries (`CoarseVerifier::add_hops`). A dead link needs 3 s of them, and the refused entries are excused (`excuse_entries`), so they are never missed.

**Fix.** Keep refused entries by their number, as `decide::Unnamed` does. Or list it as open.

**Script.** count_lets_off_a_dead_links_drops.py, in tests/bugs/limits.
