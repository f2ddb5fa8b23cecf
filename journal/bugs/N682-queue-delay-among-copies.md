# N682: in capture files, a link that only delays is accused of drops among identical packets

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** With two paths 100 ms apart and a fifth of the packets keepalives, 15 of 20 honest captures had false drops, up to 857 of 3,000
packets. With one queue of up to 150 ms, 11 of 150 had. Beside one real reroute, the tester's random chain 1318 gave over 2,000 findings.

**Cause.** A delayed copy is on time for a later one, and leaves its own untaken. Once that was 0.4 s behind, the aligner gave the last copy of the
row the next one ahead, and moved the timeline and the clock's offset to it. Packets that were then behind had no vote, so each such jump added to the
last, until packets that are like no other seemed late.

**Fix.** An off-time copy takes the one left behind, and not the one ahead, if the next packet that is like no other shows that the capture has not
come so far. At first that meant only that it was sent earlier. One capture in 150 still jumped across a pause, so the clocks on both sides count too.
It also left out copies that an earlier capture had skipped, and then 40 of 40 such links after a firewall were still accused. Now the rule holds for
those, and for the jump past them.

Also tried: refusing an on-time copy for the same reason. It changed no result in 340 honest captures, and was left out.

**Test.** `tests/bugs/captures/queue_delay_among_copies_accused.py`, with and without `--fifo`, and `two_paths_after_firewall_accused.py`.

**Cost.** In 1,800 of the tester's random chains, honest packets with unknown contents rose by 3%, with N681's fix. Most blocks with copies on such a link are still `identical_copies`, and one real deed there can still be told as several.

**Since.** This rule is gone with the choice among copies: [the design for capture files](../captures-by-counts.md). One deed among copies is told once, which `one_drop_on_two_paths_reads_as_many.py` checks.
