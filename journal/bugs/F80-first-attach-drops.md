# F80: a tap's first attachment to an interface without `clsact` drops what it is sending, and other chains read `drop`

Status: open

**Found by.** A tester (a model), in the first check of `9bb1a7a`.

**How it showed.** A chain that only crossed the interface lost packets when another got a point there.

**Cause.** `qdisc_graft` stops a device that is up for any new qdisc, `clsact` too, and a stopped device discards what it is given.

**Fix.** None. Linux 6.1 has no other way to attach a tc program. tcx, from 6.6, stops nothing, but would be a second way of attaching, with its own order and
clean-up, that the oldest supported kernel could not use. Adding `clsact` everywhere at the start only moves the loss. The guide says to add it when the
interface is made, which avoids the loss.

**Test.** `WatcherTest.Open_F80_TheFirstAttachmentLosesNoPacket`. Two earlier forms saw nothing: Linux 7.3 keeps what is already queued, and a send to a stopped
device reports success.

**Cost.** None.
