"""N2044. operations.md: "`node drain NAME` exits 0 once the node is safe to stop". `node undrain` is to "Let a
drained node take work again".

Trigger: an inline tagger is drained, a chain is then added through it, and the tagger is stopped.
--control: the chain is added first, so that the drain can refuse."""

# Open: N2044
# Shows: by timing
import time

from harness import CONTROL, Receiver, Sender, chain, main


def scene(f):
    f.chains = ""
    f.boot()
    sink = Receiver()
    steps = [
        lambda: f.attempt("node", "drain", "tagger", "--wait", "5s"),
        lambda: f.apply(chain(), "--wait", check=False),
    ]
    done = [step() for step in (reversed(steps) if CONTROL else steps)]
    told = " and ".join(each.told for each in done)
    assert done[0].returncode == 0, told
    if done[1].returncode != 0:
        return False, f"the second was refused: {told}"
    f.stop("tagger")
    sent = Sender().stop(after=1)
    time.sleep(0.5)
    return sink.count < sent, f"expected a refusal; came {told}, and then {sink.count} of {sent} packets arrived"


main(scene)
