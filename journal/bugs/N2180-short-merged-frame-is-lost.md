# N2180: If neither its sender's SYN nor the link that it came by shows the sender's MTU, an inline tagger leaves a merged TCP frame of 1,451 to 1,500 bytes uncut, so that a later link loses it.

Status: fixed
Class: HARM

**Found by.** A developer (a model), running the script of U45 again after its fix.

**How it showed.** One of 39 loaded runs of `RealFunctionsInNamespaces` had a block of unknown contents. Its witness had lost a datagram of 1,510 bytes to the MTU.

**Cause.** Only a frame of over 1,500 bytes counted as merged. In a tunnel with an MTU of 1,450, a full segment and a short one may come to less.

**Mended in part.** The tap notes the MTU that each sender's SYN gives, and cuts an unfinished frame that is over both that and 1,450. To cut all over 1,450 would split every full segment of a host with 1,500.

**Cost.** An inline tagger parses its short packets once more.

**Test.** `Unmerger.N2180_*`.

**Ran.** That test, and the script.

**Second fix.** An unfinished frame that is longer than the interface that it came by carries is surely merged, and gives its sender's MTU too. So no SYN is needed on links of 1,500, as in that script. It costs a tagger the origin of each message.

**Left, and proposed as a limit.** No SYN was seen, the frame came by loopback or a link of over 1,500, and a later link has only 1,500. A host with an MTU of 1,500 that sends one segment, and one with 1,450 that merges two,
then hand the socket the same bytes, and Linux tells it no segment size. Promise 1 forbids cutting the first. `Unmerger.Open_N2180_*` shows that.

**Review,** by a second model. It stays open. The proof is about a UDP socket, and not about what the tap can learn. The kernel knows the segment size, and the project's own kernel programs read it (`gso_size`). A packet socket can give it too. Without such rights, a setting could state the senders' MTU. None of these was tried.

**Third fix, since undone.** A sender whose MTU nothing has shown is taken to have 1,450. Its unfinished frames over that are cut, as its frames over 1,500 always were.

| Option | Result |
|---|---|
| A chain setting `mtu` | The default would still lose the packet. |
| Read `gso_size` from a packet socket | Inline taps would need the rights that they exist to do without. |
| Cut only what the tagger's own next link cannot carry | A later, narrower link still loses it. |
| Let a tap fragment what does not fit | RFC 7348 forbids that, and fragments are reordered. |
| Cut when in doubt | No packet is lost. A whole segment of 1,451 to 1,500 bytes may be cut for nothing. |

**Cost.** That departs from "byte for byte" for a sender that leaves its checksums to an offload, until the tagger sees one of its SYNs. We first refused it for that reason. But the tagger already cuts all of such a sender's merged frames to 1,280, and those are most of its bulk traffic.

**Test.** `Unmerger.N2180_AMergedFrameFitsATunnelThoughNoSynWasSeen`, which was the expected failure. The test of the link's MTU now sends a SYN first, since without one both of its cases are cut.

**Undone.** That fix was db3fbd5a. A reviewer (a model) objected that it cuts whole segments against promise 1, which the requirements do not allow.

**Fix.** The tagger cuts an unfinished TCP frame if it could not arrive whole: if it is longer than some link of its chain takes. So no frame that would have arrived is changed for that, and none is lost.
Each inline tap asks the kernel for the MTU of the interfaces that it sends the chain's packets on, once a second at most, and gives the least with its news if that is under 1,600 bytes. The verifier tells the taggers the chain's least.

A log's start is news, so this holds from the first packet of a chain that its verifier has taken. Until a new or restarted tagger hears from one, it knows only its own link. A link that changes is noticed with the chain's next packets.
In those times the frame is lost as before, and reads `tap_overflow`: the only other choice is to cut in doubt. A link of under 1,330 bytes takes no piece of 1,280 either.

**Test.** `Unmerger.N2180_*`, and `tests/bugs/kernel/short_merged_frame_meets_narrow_link.py` on the real programs. There only the link after the exit is narrow. Before the fix, the chain's first frame and the first after a restart of the tagger were lost.
Now both arrive in two pieces, a frame that just fits arrives whole, and so does the long one once the link is widened. The script makes its frames itself, as an offload would leave them.

**Review,** by a second model. The script failed on the programs without the fix, and passed with it. The chain's narrowest link counts for all its frames, so one that would have taken a wider instance is cut too. What is left is [N5404](N5404-merged-frame-before-the-links-are-known.md).
