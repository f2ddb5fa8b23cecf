# U13: 27 of 100,000 fresh simulated seeds break a promise, and none has an entry or was traced to product or checker.

Status: open
Class: WRONG

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

27 of 100,000 fresh simulated seeds break a promise, and none has an entry or was traced to product or checker. Said to hold no false clean or intact block. Their numbers are in no file here.

**How to see it.** `simulate --fresh --seeds 100000`; see the sweep

**Since.** With the core of f04d657a, none of 6,600 fresh seeds broke a promise. At the old rate about two would have. The full 100,000 were not run.
