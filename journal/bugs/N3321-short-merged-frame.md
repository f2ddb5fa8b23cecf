# N3321: In merged captures, a firewall that blocks a part of a frame of under 1,500 bytes is accused.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), as a lead, with a generator of honest chains. A developer (a model) traced it on the real programs.

**How it showed.** Of 3,600 honest chains with merged captures and policy drops, at least 38 were accused. With this and [N3322](N3322-normalizers-pieces.md) mended, 5 were.

**Cause.** Only a frame that was too long for a wire, or had an unfinished checksum, was thought to stand for several. Two short segments with a right checksum are neither.

**Fix.** A TCP frame may also be several if the entry has any that is too long, or if it is not one packet of the entry. Its block is then unknown.

**Cost.** In such captures, a function that cuts the end off a segment is not accused.

**Test.** `Recuts.N3321_*` fails without the fix.
