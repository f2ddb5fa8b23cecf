# N554: a fragment lost before the chain gets an in-order normalizer accused

Status: fixed

**Found by.** A tester (a model), on the real programs. The fix of [N443](N443-resent-datagram-accuses-firewall.md) caused it.

**How it showed.** A function renumbers datagrams that have equal contents, and passes their fragments in order. Some lack a fragment. With no fault, it is told of `drop`, `modify` and `inject`.

**Cause.** The witness tied a first fragment to the try with the most fragments inside. That is right only for a function that joins them.

**Fix.** It takes the first try again. If a fuller try then stays inside, the function has joined that one, and the witness remembers the first try in its place, for a late error.

**Test.** `tests/bugs/verdicts/lost_fragment_accuses_renumberer.py`. `Errors.NoneIsAboutATryThatLeftInItsTurn` guards the opposite deed.

**Cost.** Eight bytes more for each packet that a witness holds.
