# N5803: `Pilot_everything` once lost its first 0.8 s of packets on the last link, and failed on the `drop`.

Status: open
Class: TEST

**Found by.** A developer (a model), in a run of all tests beside a build.

**How it showed.** Both clients' DNS queries up to number 319 timed out, so the loss was real and the verdict `drop dpi>exit` was right. 6 more runs had none.

**Likely cause,** not shown. That link's port is the last that the scenario makes. A bridge forwards only once Linux's `linkwatch` has told it of the carrier, and other tests were making interfaces. The router's first ARP request would then be lost, and the next comes a second later.
In 12 runs we never caught a port in that state.

**Done.** `apply` now waits until every port with a carrier forwards. No check has changed. This stays open until a failure is caught, or many runs have had none.

**Test.** The scenario itself.
