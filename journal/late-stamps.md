# The kernel stamps late

One run of the tests, on a fresh machine, failed: a tap's socket overflowed, and the pull that vouched for that time told no lapse.
300 runs on a busy machine all passed.

Linux stamps arrivals only while some socket on the host wants it, and it turns that on from a work queue, some time after the first one
asks. With `SO_TIMESTAMPNS`, a datagram that came before then is given the time at which it is *read*. So the first one out of a full socket
said "now", the tap vouched for everything up to now, and the loss was told later, with the wrong time. A stall would have been hidden too.
The product was wrong, though only just after its first socket opened.

The switch is for the whole host, so any other tap that is running hides the fault. A real-time priority, to starve the work queue, did not
show it for that reason. A shim around `recvmmsg` that imitates 8 ms without stamps gave the same failure at once.

| Option | Why not, or why |
|---|---|
| Sleep after opening, as one test already did | No delay is long enough on a loaded machine |
| Send probes to the socket until one is stamped | Needs a loopback that is up, and the host's last other socket may just be turning stamps off |
| **`SO_TIMESTAMPING`, which leaves such a datagram without a stamp** | It gets the earliest time that it can have had, so the tap never vouches too far. It is early by no more than the kernel's delay |
