# H415: For an inline chain through which no packet gets, chain check says that no mistake was seen.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** trying-a-chain.md: "It works on any chain", and gives `no_traffic` if "Nothing passed one side of a stage."
- **What happens:** An inline chain has VNI 100, and its sender uses 101. Nothing gets through. The check prints only "no mistake was seen", and exits 0.
- **Cause:** A survey lists only points in the kernel, and `Diagnosis::check_traffic` passes over a side that has none.
- **Runs:** 3 of 3. **207f277:** has no check.
- **Fix:** Have an inline tap answer a survey with its count of packets for each side.

**Test.** `tests/finds/plane/check_passes_dead_inline_chain.py`, which is expected to fail.
