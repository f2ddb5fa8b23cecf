# N1051: In capture files a function may still append any trailer and read clean.

Status: fixed
Class: CLEAN

Ended by [no-silent-exemptions.md](../no-silent-exemptions.md). Test: `function_appends_trailer_clean.py`. What follows is from before that.

**Found by.** A reviewer (a model), who was asked to hold a sentence of the manual against the brief, and then showed it on the real programs.

**How it showed.** A function with no permissions added 200 bytes after one IP packet, or after each. The exit delivered them, and the blocks were clean. On a link the same deed reads `modify`.

`1fc3c3d` had added this to what the manual lets any function do. No clause of the brief allows it: a function is trusted "only to do what the chain's settings allow it", and by promise 3 an altered block does not pass.
A router must lower the TTL and rewrite Ethernet headers, but needs no trailer. The IP packet is unharmed, and a receiver's IP stack ignores the rest. Yet the function can pass data to whoever reads the frames further on.

**Cause.** The digest ends at the IP packet's stated length. The trailer's length is in the envelope, which `same_packet` compares only across a link. Its contents are in neither.

**Fix.** None was tried, as the bug was recognised too late to test one. The length shares one keyed hash with the Ethernet addresses, which a function may change, so a verifier cannot compare it alone.
Left to try: give the length bits of its own in the envelope, and let no function raise it. That changes the taps' protocol, and a function that honestly adds a trailer would need a permission.

**Test.** `tests/bugs/verdicts/function_appends_trailer_clean.py`, expected to fail. It uses inline taps. Kernel taps were not tried, nor were capture files, whose manual allows the same.

**Reopened.** This entry was "bytes that a function adds after the IP packet read clean", with the status "fixed". A model that reviewed 27175e74 found this left, in its own words and figures: In capture files a function may still append any trailer and read clean. Mended only for live chains.

**Fix in files.** A frame that leaves a function with a trailer which it did not have at the input is unknown, unless the function has `trailer`. It is no finding, as a switch in front of the capture may have added it. Trailers that nearly all frames of one capture have, and the next capture lacks, are that capture's.

**Cost.** A function whose card pads with other bytes than zeros needs the permission, as it does live.

**Test.** `Around.N1051_*`, which we did not run without the fix. The script that first showed the bug passes, with and without `--control`.
