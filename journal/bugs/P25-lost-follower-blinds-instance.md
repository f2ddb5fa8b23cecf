# P25: If a ledger follower is lost as a chain moves, a healthy instance reads blind, and drops get no finding.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of ee3e5331. One follower of five was cut off, and the verifier was drained. Of 112 to 145 drops, 23 to 52 got no finding. These are not our own runs.

**Cause.** A tap gives a new owner nothing until it has heard of the move. One whose server listened to the lost follower waited out its held call, for up to 4.6 s. The heir took its refusals for silence, and wrote it off after about 1 s, though its log was whole.

**Fix.**

- For its first 7 s, an owner waits for an instance whose tap answers or refuses and has given no log.
- A tap that expects news tests its replica after 1 s, with a call that must be answered at once. Alone that did not cure it, but it cuts the wait to under 2 s.

**What failed.** The test of the replica also restarts the tap's heartbeat, just before a verifier that cannot reach the tap complains. The complaint waits for the next heartbeat, so such a chain moved too late, which `Ownership.VerifierThatReachesNoTap*` caught. The tap now asks once more, 2 s later.

**An instance that joins.** We dropped packets on every link while one was listed and had no log for 2 s. Under one owner only the link to its stage lost findings. After a move every hop lost about 0.5 s of them, and the link below could lose 2 s:
the new owner compared the clocks only once that instance spoke, by when it had replaced the note ([N595](N595-short-standstill-missed.md)). That is mended.
What it still excuses is a packet that vanishes on the link to its stage, from 0.1 s before its listing until the verifier finds its tap up. No log says which instance a packet was bound for, so such a packet may have gone to it.

**Cost.** A chain that moves is up to 7 s behind while one of its instances has not heard.

**Test.** `Instances.P25_ANewOwnerWaits*` failed without the wait. The trial of `Instances.P25_OneThatJoins*` showed those lost findings before the fix. `Uplink.TapsThatExpectNewsDoNotWait*` has the tap's part.

**Review,** by a second model. On the real programs of a later build the tester's script told every drop in its six clusters. What a joining instance still excuses is [N4664](N4664-joiner-excuses-its-link.md).
