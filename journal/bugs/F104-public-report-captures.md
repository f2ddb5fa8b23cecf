# F104: `verify` accuses an honest capture that has IP-in-IP, an unknown tag or an SRv6 endpoint at one end, on under a quarter of its frames

Status: open

**Found by.** A review of release 9bb1a7a by a model, before this round; its figures are not our runs.

**How it showed.** Nine kinds of capture, modelled on public reports, read as tampering. They came with no script.

**Cause.** Each differs from the other capture in a way that `verify` did not know.

**Fix.** Mended: a packet on up to 64 devices, partial offload at the entry (outside tunnels), BIG TCP's option, and a
disordered file that is cut off, which is taken to end before its disorder. Refused by name, if a quarter of one capture
has the form and the other has none: IP-in-IP, an unknown tag (a switch's time tag, or the stray VLAN tag of `-i any` on
a parent), and an SRv6 endpoint. Also refused: 16 segments that are merged on one device and split on another.

Left: the first three when they are under a quarter of the frames. A lower share would let a link swap a finding for a
refusal with a few packets. Looking inside them for a packet of the other capture was not tried.

**Test.** In `Unalike`: `BigTcpHasAnOptionThatItsSegmentsDoNot`, `AFileOutOfOrderIsCutOff`,
`AFormThatOnlyOneHasIsRefused`, `SegmentsMergedOnOneDeviceAndSplitOnAnotherAreRefused`; and
`Accounting.BytesPastTheIpLengthCount`. Expected to fail: `Open_F104_AnUnknownTagOnAFewFramesIsNotAccused`.

**Cost.** A link that floods such frames, to a quarter of the capture, gets exit code 2 and not 1.
