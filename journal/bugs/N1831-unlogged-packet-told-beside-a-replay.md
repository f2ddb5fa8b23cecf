# N1831: beside many lapses, two deeds of one connection can show as two findings and a sequel

Status: fixed
Class: WRONG

**Found by.** A developer (a model), in one of 3,000 fresh seeds: 469116635000465. It passes without the changes of [N1801](N1801-untold-deeds-in-a-sweep.md) to the core.

**How it showed.** Among seven lapses in 70 ms, a connection had a replay on one link and a drop on the next. The replay was told. So was a packet that had only passed a tap unlogged, and the true drop became its sequel.

**Cause.** A trace of the core's halves shows it. A lapse's count went to another connection's altered packet, which left the unlogged packet to be told with the drop, as one `modify`. But a function above recalled its bytes, so it had the clue of a blocked packet ([H106](H106-link-copy-reads-as-firewall-bypass.md)), and a half with a clue is told alone. N1801 did not cause that. We had blamed its rule for replays.

**Fix.** That of H106.

**Test.** `Excuses.N1831_*` has the same halves. The seed plays the same first deeds and lapses, and passes.
