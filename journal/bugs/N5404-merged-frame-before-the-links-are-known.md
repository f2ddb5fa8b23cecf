# N5404: An inline tagger can lose a merged TCP frame of under 1,500 bytes to a narrow link that it has not heard of.

Status: open
Class: HARM

**Found by.** The developer (a model) of [N2180](N2180-short-merged-frame-is-lost.md)'s fix, whose argument this is. A reviewer (a model) checked it, and gave it an entry.

**The case.** No SYN and no link has shown the sender's MTU. A later link is too narrow, and the tagger has just started, or the link has just shrunk, or it lies between two routers where no tap sends.
At a tap's own link the loss reads `tap_overflow`, and between routers `drop`. TCP sends the data again.

**Proof.** In one history a sender with an MTU of 1,500 sends one segment, and every link takes it. In the other a sender with 1,450 has two merged, and a later link does not. The socket gets the same bytes, and no word of that link has come.
Promise 1 forbids cutting the first, and holding it until word comes. So the second goes on whole.

**Review.** Accepted for a tap that has only a socket. The kernel knows the segments' size, but tells only a tap with more rights, and such a tap can run in the kernel, where nothing is cut.

**Test.** None shows the loss. `Unmerger.N2180_NoFrameThatFits*` has the first history.

**Reopened** by a review of 144d76e4 (by a model, from reading). It was filed as: limit. A restarted inline tagger loses merged TCP frames to a narrow link that it knew of before. The proof covers only a link that nobody has ever seen.
Its plan, which is untried: Keep the chain's least MTU in the tagger's cache on disk, and allow an `mtu` setting for links that no tap sends on.
