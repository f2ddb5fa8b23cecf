# F104: `verify` accused nine kinds of honest capture from public reports

Status: fixed

**Found by.** A review of release 9bb1a7a by a model, before this round; its figures are not our runs.

**How it showed.** Nine kinds of capture, modelled on public reports, read as tampering. They came with no script.

**Cause.** Each differs from the other capture in a way that `verify` did not know.

**Fix.** Mended: a packet on up to 64 devices, partial offload at the entry (outside tunnels), BIG TCP's option, and a
disordered file that is cut off, which is taken to end before its disorder. Refused by name, if a quarter of one capture
has the form and the other has none: IP-in-IP, an unknown tag (a switch's time tag, or the stray VLAN tag of `-i any` on
a parent), and an SRv6 endpoint. Also refused: 16 segments that are merged on one device and split on another.

Those three were at first left to be accused when under a quarter of the frames, since a lower share would let a link swap a
finding for a refusal with a few packets. Now, if one capture has 16 more frames in a form than the other, `verify` looks inside
them. One that holds an awaited packet's payload stands for it, and its block is `not_captured`. Any other is still a finding.

**Test.** In `Unalike`: `BigTcpHasAnOptionThatItsSegmentsDoNot`, `AFileOutOfOrderIsCutOff`, `AFormThatOnlyOneHasIsRefused`,
`AFormOnSomeFramesOfOneIsUnknown`, `SomePacketsPassTheEndOfTheirRoute` and `SegmentsMergedOnOneDeviceAndSplitOnAnotherAreRefused`; and
`Accounting.BytesPastTheIpLengthCount`.

**Cost.** A link that floods such frames, to a quarter of the capture, gets exit code 2 and not 1. One that wraps 16 packets gets 3, as it
does with VXLAN. Under 16 are no habit, and read as `modify`.
