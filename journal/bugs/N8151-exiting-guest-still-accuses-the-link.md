# N8151: A virtual machine's last datagram, lost in the hold as it exits, still reads as a drop on the first link.

Status: open
Class: WRONG

**Found by.** A developer (a model), on the real programs, while tightening [V403](V403-stopping-guest-loses-held-packets.md)'s script. Those are our own runs, on a busy machine.

**How it showed.** In six runs of six, of 12 exits each, 1 to 6 datagrams were lost. Each read `drop tagger[s2]>fw`, and no packet read `tap_overflow`. One run had `--delete`. Two were of a build without N8067's and N8068's fixes, so those are not its cause.
The script's old form would have failed too. V303's script, whose port is set down, passed beside it.

**Cause.** Not traced. V403's fix should give a lapse once the port has lost its carrier, and its GoogleTest shows one. Either none is given in this layout, or it does not reach the verdict. It may be of one kind with [N8066](N8066-unplugged-port-accuses-the-link.md).
We do not know whether the script's one earlier pass lost any datagram, since it did not check that.

**What was tried.** Nothing: it was found minutes before the last tests.

**Test.** `tests/bugs/cloud/stopping_guest_loses_held_packets.py`. It has no mark, since it takes real timing and has not had 20 runs under load.
