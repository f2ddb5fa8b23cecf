# N3322: In capture files, the link after a normalizer is accused if it recuts the pieces of a packet.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), as a lead. A developer (a model) traced it on the real programs. [N3321](N3321-short-merged-frame.md) has the figures.

**How it showed.** As `drop`, `inject` or `reroute` on honest chains, where a normalizer cut segments and kept their numbers.

**Cause.** Two. If the function blocked a part of a packet, its other pieces went on as packets of their own, but the next capture's frames were matched with the whole. And if only some of a packet's frames left as they had entered, later captures could match those with nothing.

**Fix.** Pieces that a function has let out are matched before the packet that they came from. Every frame that leaves a normalizer is tied, and goes on as a piece.

**Cost.** A packet that enters a normalizer in pieces counts in `policy_changes`, even if they leave as they came.

**Test.** Both of `Recuts.N3322_*` fail without the fix.
