# H407: On an interface that is no veth, a slow flow that a filter hides wholly from the tap reads as dropped, and health stays ok.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** 4. witness-guide.md: on any other interface the tap notices "a flow of which it sees nothing". CHANGELOG.md: "never `clean` or an accusation."
- **What happens:** An earlier filter hides all frames from an exit on a tap device. At 3 packets/s all 45 arrive, all read `drop` at `fw>exit`, and health is ok. At 50 packets/s they read `tap_blind`.
- **Cause:** `Balance::add_rough` wants 5 samples with a moved counter, and forgets its doubts after 1 s.
- **Runs:** 3 of 3. **207f277:** yes.
- **Fix:** Keep the doubt until the program sees a frame. The totals of H401's fix do that.

**Test.** `tests/finds/plane/slow_bypass_accused.py`, which is expected to fail.
