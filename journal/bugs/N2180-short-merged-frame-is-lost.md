# N2180: If neither its sender's SYN nor the link that it came by shows the sender's MTU, an inline tagger leaves a merged TCP frame of 1,451 to 1,500 bytes uncut, so that a later link loses it.

Status: open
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
