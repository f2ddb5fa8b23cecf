# F80: a tap's first attachment to an interface without `clsact` drops what it is sending, and other chains read `drop`

Status: open

**Found by.** A tester (a model), in the first check of `9bb1a7a`.

**How it showed.** A chain that only crossed the interface lost packets when another got a point there.

**Cause.** `qdisc_graft` stops a device that is up for any new qdisc, `clsact` too, and a stopped device discards what it is given.

**Fix.** None. Linux 6.1 has no other way to attach a tc program. tcx, from 6.6, stops nothing, but would be a second way of attaching, with its own order and
clean-up, that the oldest supported kernel could not use. Adding `clsact` everywhere at the start only moves the loss. The guide says to add it when the
interface is made, which avoids the loss.

**Tried** by a developer (a model), on Linux 7.3, with an empty program and a veth that was sending without a pause. Adding `clsact` lost packets in 44 of 60 tries, and attaching by tcx in none. So tcx would mend this
from 6.6. But Linux sent no netlink message when the tcx program was taken off, and that message is how a tap learns that it is blind. It would miss packets silently, which is worse. A tcx link cannot be replaced
by others, but can be detached, so a tap would have to poll and hold its log back meanwhile. tcx also runs before every tc filter, so all taps on a host would have to change at once. That was not built.

**Test.** `WatcherTest.Open_F80_TheFirstAttachmentLosesNoPacket`. Two earlier forms saw nothing: Linux 7.3 keeps what is already queued, and a send to a stopped
device reports success.

**Cost.** None.
