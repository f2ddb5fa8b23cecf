# P15: A router's own stale neighbour entry was blamed on the next link alone.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), with a Linux router.

**Cause.** As in [P7](P7-tenant-frames-the-provider.md): only a link's end judged addresses.

**Rule.** The router's own witness sees that the frame is for nobody, leaves it out, and says that one packet may seem lost. That packet's block is `unchecked_change`, and there is no finding.
It is never a policy drop, since the link may have given a false answer to the router's ARP.

The trial patch kept the `modify`, and added the function before the link under `or`. That named a bridge where the router lay before it, and still paged the provider. It remains only for a tunnel's outer addresses, which the sender's tap cannot judge.

**Test.** `Addresses.P15_*`, before and behind a bridge.
