# N310: after a change of verifier, untouched traffic through a slow firewall gets an `inject`

Status: fixed

**Found by.** A reviewer (a model), in a run of the live checker on the real programs.

**How it showed.** A firewall held every packet 0.6 s, and a keepalive came each second. All was told clean, every verifier was restarted, and the replay accused the firewall of injecting one copy.
That run was not repeated. Played stories showed the same form at a hold of 0.9 s, and none in 400 at 0.6 s.

**Cause.** Two. A replay sets aside the arrivals that earlier runs took, but a slow copy is paired with its arrival later, so that one was left for a new copy. The stream was then out of step, and its
last arrival was extra. And a replay forgot each packet of its first runs that it found lost, taking it that the checkpoint listed it. If the first pass had not lost it, its arrival was accused.

**Fix.** The checkpoint lists such slow copies as due, and each accounts for one extra copy. A replay forgets a loss only if the checkpoint does list it. [N229](N229-keepalive-that-leaves-as-the-next-enters.md) was what was left.

**Test.** `SlowFirewall.ItsKeepalivesGetNoFindingFromANewOwner`.

**Cost.** A flag and 9 bytes in the checkpoint for each such copy.
