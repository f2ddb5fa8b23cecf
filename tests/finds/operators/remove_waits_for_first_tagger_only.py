"""H613. operations.md, `chain remove`: "It succeeds once the tagger has confirmed. After 6 s it exits 1, and `chain
list --removed` shows the wait."

Trigger: the chain has two taggers, and the second in its list is cut off from the ledger nodes. --control: that one
is listed first."""

# Open: H613
# Shows: by timing
import time

from harness import CONTROL, EDGE2, Sender, kernel_chain, main, make_wire


def scene(f):
    make_wire("a"), make_wire("b")
    f.nodes["tagger-2"] = dict(role="tagger", host=EDGE2)
    taggers = [dict(name="x", node="tagger", at=["b-in:rx"]), dict(name="y", node="tagger-2", at=["a-in:rx"])]
    f.chains = kernel_chain("a", tagger=None, tagger_at=None, taggers=taggers[::-1] if CONTROL else taggers)
    f.boot()
    Sender("a")
    time.sleep(3)
    f.cut("tagger-2")
    done = f.attempt("chain", "remove", "web")

    def count(name):
        return next(
            float(line.split()[1])
            for line in f.monitor("tagger-2", "/metrics")[1].splitlines()
            if line.startswith(f"chainwitness_{name} ")
        )

    time.sleep(2)
    before = count("tap_blocks_total")
    time.sleep(12)
    blocks = count("tap_blocks_total") - before
    listed = f.run("chain", "list", "--removed").said
    return (
        done.returncode != 1 or "tagger-2" not in done.said or "waits for" not in listed,
        (
            f"expected exit 1 and a wait for tagger-2; came {done.told}; that tagger then closed {blocks:.0f} more"
            f" blocks; the list ends: {listed[-60:]}"
        ),
    )


main(scene)
