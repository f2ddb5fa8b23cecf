# N1131: after a tap's overflow, injections can go without a finding for 25 s

Status: open

**Found by.** A tester (a model), on the real programs.

**How it showed.** A kernel witness was paused for 7 s at 3,000 packets/s, on a link that sometimes dropped. In three runs, 25 later injections read `late_or_injected`, though every tap was healthy. No block was wrongly clean.
Killing the verifiers alone hid none. The pause alone did in one of two runs. `f3d8b7f` does the same.

**Cause.** From reading: one real drop in the lapse makes `count_as_told` stop excusing the thousands that the tap only missed. They fill the checkpoint, and each drop that it then forgets excuses one injection for the next owner.

**Fix.** None was tried. It was found too late for a change to be tested.

**Test.** None. The tester used an adapted `live_check`, with seed 910441.

**Cost.** None.
