# N5250: Junk that overloads one tap can make the taps before its link shed the chain too, so drops there get no finding.

Status: fixed
Class: CLEAN

**Found by.** A developer (a model), by reading. It was not shown on real programs.

**Cause.** A tap with no time sheds a chain, and all the chain's other taps followed it, since packets that only some points have logged are dear to decide. Those taps may have had room.
Their lapses then excuse any drop of that time. A first fix spared a tap with under a third of the flooded one's packets, which left all junk of under twice the chain's rate.

**A second fix** was that [a tap that has time never sheds](../overloaded-server.md#junk). It joined in another's cut only if they were one process, its own thread was waiting for a core at that moment, and it had the flood too.
A verifier's order began nothing. It only had the taps that shed the chain take it back together, within 2 s of their own trouble.

**Reopened,** by a second model. The entry had said that taps which wait for the same cores may shed together, since promise 4 excuses their server's overload.
It does not: it says that flooding a tap hides nothing, and that only a tap's own trouble excuses. To wait for a core is not to lack time.

In the model a tagger and an exit have half a core each, and keep up with 60,000 packets/s. The last link adds 90,000. The exit sheds, and the tagger joins it, though it needs only 60% of its half.
It logs none of 569,000 of the next 600,000 packets, so a drop on the first link gets no finding. The blocks are `tap_overflow`, and never clean. This was not run on the real programs.

It takes taps in one process, a server with no idle core, and junk of under twice the chain's rate that is yet enough to overload a tap. `junk_on_one_link_hides_no_drop.py` has a chain of 500 packets/s, so it cannot show this.

**Fix.** No tap hears of another's shedding. The board that a process's taps shared is gone, and so are the verifier's orders, which kept a tap shedding for up to 2 s after its own trouble.
A rule that asked for nearly all the other tap's packets would only have narrowed the hole: junk at a third tap can take the cores.

**Cost.** A verifier now often gets packets that only some points have logged, and a tap that has time logs chains that get no verdict. [Parking](../packets-that-some-taps-log.md) mends most of the first.

**Tests.** `TapsOfAChain.N5250_*` and `ShedChain.N5250_*`. `TapsOfAChain.N5250_JunkBlindsNoTapThatKeepsUpOnASharedCore` is the case above, and failed before.
