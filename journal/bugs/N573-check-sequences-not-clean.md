# N573: a capture that keeps Ethernet check sequences is not clean

Status: fixed

**Found by.** A tester (a model), on the real programs. K10's fix caused it.

**How it showed.** 1,283 of 2,817 untouched packets were `not_captured`, because of 13 short frames with a switch tag.

**Cause.** Padding was taken to fill the body to 46 bytes. A frame that is padded after it is tagged has less, so its check sequence was read as
padding.

**Fix.** What follows a short packet is divided in both ways, and the first reading in which the two ends agree on the padding is used.

**Test.** `tests/bugs/captures/fcs_capture_not_clean.py`.

**Cost.** None.
