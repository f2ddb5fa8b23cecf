# N8151: A virtual machine's last datagram, lost in the hold as it exits, still reads as a drop on the first link.

Status: open
Class: WRONG

**Found by.** A developer (a model), on the real programs, while tightening [V403](V403-stopping-guest-loses-held-packets.md)'s script. Those are our own runs, on a busy machine.

**How it showed.** In six runs of six, of 12 exits each, 1 to 6 datagrams were lost. Each read `drop tagger[s2]>fw`, and no packet read `tap_overflow`. One run had `--delete`. Two were of a build without N8067's and N8068's fixes, so those are not its cause.
The script's old form would have failed too. V303's script, whose port is set down, passed beside it.

**Cause.** The test's own setup, as far as we can tell. `up` starts the program named `chainwitness` in its own folder. A copy of a build under another name therefore runs the nodes of whatever has that name beside it.
We saw the same failure in seven runs of seven, from a copy that lay beside an older `chainwitness` from before V403's fix. No change to the tagger had any effect there, not even a line in its log.

**Evidence.** From a folder of its own, the unchanged 3a0bbda8 passes, also with `--delete`: 2 and 3 datagrams were lost, with no finding. So does the build with [N8066](N8066-unplugged-port-accuses-the-link.md)'s fix, which lost 9 and 6.
We cannot tell from where the first six runs were started. [A second model](../test-reviews-speed-last.md) finds that cause likely and not shown, so this stays open until 20 runs under load have passed.

**Test.** `tests/bugs/cloud/stopping_guest_loses_held_packets.py`. It has no mark, since it takes real timing and has not had 20 runs under load.
