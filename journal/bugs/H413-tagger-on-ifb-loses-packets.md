# H413: A tagger at the tx point of an ingress shaper's ifb device sends every held packet back to its sender, loses over half the traffic, and blames the link.

Status: open
Class: HARM

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** 1 and 4. kernel-tagger.md tells whoever has a redirecting filter at `rx` to "Use a `tx` point", and bars only `lo`.
- **What happens:** The client's port has Linux's usual ingress shaper, and the tagger is at `ifb0:tx`. 2,281 to 3,366 of 5,000 packets never arrive: they are sent back out to the client. They read `drop` at `tagger>fw`, and `status` is healthy.
- **Cause:** `on_tx` and `return_sent` (hub.h) use `bpf_redirect`, which by Linux's rules sets the frame's `from_ingress` anew. The ifb device then takes it for a frame that was being sent, and transmits it on the interface that it came by.
- **Runs:** 3 of 3. **207f277:** yes, it lost 2,159, and sent none back.
- **Fix:** In `survey_sent`, make an ifb device an obstacle. Or refuse such a point.

**Test.** `tests/finds/plane/tagger_on_ifb_loses_packets.py`, which is expected to fail.
