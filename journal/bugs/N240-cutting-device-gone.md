# N240: a kernel tap that had lost its `cwcut` device guessed how frames are cut, and stayed healthy

Status: fixed

**Found by.** A developer (a model), reviewing the change that brought the device.

**How it showed.** From reading, and then in the test below. Segments with one IP id would be logged with rising ids, and read `modify`.

**Cause.** A copy that gave no second piece counted as an ordinary frame's. If a new device could not be made, the node logged a warning, and tried again only when an interface changed.

**Fix.** A frame that needed a missing device is not logged, and the tap says that it was blind then. The node tries again each second, and `/healthz` fails meanwhile.

The same review ran a cluster as a user with only the units' three capabilities. With `/dev/net/tun` open to all, as udev leaves it, the taps were healthy. Without, `/healthz` named the file.
The units hide no device. They were read, and not run under systemd.

**Test.** `CuttingTest.WithoutItsDevicesATapIsBlindToWhatNeedsThemAndUnhealthy` failed before.

**Cost.** None.
