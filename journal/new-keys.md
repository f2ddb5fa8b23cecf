# A new key opens no gap

## The problem

Every change of settings threw away the taps' logs and the verifier's state. A bypass of up to 3 s before a rotation had no finding (G10). Packets inside the chain at the
change had one name above and another below, which was accused (N386, N1021, N1105) or hid a drop (N1104, N1130). The witness patched some of it with `Holdovers`, which kept up to
eight old sets of digests and ties.

## Options

| Option | Verdict |
|---|---|
| Rotate only the MAC's key, and keep the digests' | No. The MAC is over a sum of digests, and the digest is a universal hash under a cipher. With its key an expelled server makes collisions at will, so the altered packet has the right MAC under any new key. |
| Two whole sets of logs side by side, and a second core that warms up | Twice the taps' work, a tagger with blockless runs, and findings that two cores must not both tell. The second core still starts from a gap, so a stream of copies stays unknown until it pauses, and a hold longer than the warm-up is accused. |
| A second sum in every run, and second digests in the exit's feed and in ties | Fewest bytes, but every step of recovery would carry two names. |
| **One log after another, and former names only in the details** | Chosen. |

The old log stays readable, and the new one says that it continues it. For 40 s each packet's details have its digest, tag and envelope under the former key too. The verifier
fetches every run, which it can do already, and gives the core the former names. After 36 s nothing that has only a former name can matter, and the core is renamed.
The witness keeps its ties, which know packets by a key of their own. A tie leads to a packet as it was logged, and a family is never renamed, so neither cares about the key.

An expulsion needs no special case. If one former name turns up with two new ones, the second keeps its new name, and is a finding. Exit times are found by the new digest at every
point, so while any tap has only the old key, no MAC is confirmed (`Changes.NoBlockIsCleanWhileATapHasOnlyTheOldKey`).

A change of path or permission still takes a new core. The old one first reads the old logs to their ends.
The witness then keeps its old translations for 110 s, and a connection that breaks with them is in doubt. We had deleted that with the holdovers, and a reviewer saw that a NAT was then free to redirect a live connection.

## What failed

- **Leaving tags out of the former names.** Blocks are found by tags, so we meant to keep those as logged. A packet altered at the moment of the change then had two connections, and was told as a drop and
  an injection: one false finding in 15 simulated runs. Now the core has former tags, and the assembler tries both.
- **Saving no core during the overlap.** A verifier that died 12 s after a rotation swallowed a replay. The checkpoint now says how much overlap is left; the next owner needs no old key for that.
- **The core's rename treated a tie's class as a digest** if it was no known family, which would have parted the two sides of a NAT.
- **Fetching every run showed an older fault.** Exit times were forgotten before their run was settled, so behind a 150 ms function every block read `timing_noise`.
- N750's earlier attempt failed on a retry of a packet from before the change, and on pieces of both sides. Both are now one family, or one count.

## The cost

- The old log's last round has no MAC, so about half a second is `intact` and not clean. Flows get new names.
- A second key within 36 s, a handoff in that time, or over a million names ends the overlap early. The extra packets of a function that may drop are then in doubt for 33 s. At first it was also a gap within 3.5 s of the key before,
  and five keys 2 s apart left 18% clean. Now the core is asked whether any hop still holds a packet that has only the old name. In the simulator those five keys leave nothing unknown, and 72 to 73% clean. The rest are the logs' last rounds.
- A restarted witness cannot tie a translated packet that was blocked before (N387). Its function's extra packets are in doubt for 33 s too; the evidence is the same for a forgery.
- A new verifier has only the latest settings. If it takes over before the old logs were read, they get an open-ended record as before.

## Bytes

One simulated chain of three functions at 625 packets/s sent 16.5 bytes a packet beside them, and 202 during the overlap. 96% of its packets were clean either way. That is dear, but lasts 36 s at most, and 3 s
at 300,000 packets/s. A second sum in each run would bring it near 30, by our estimate, if keys ever rotate often.
