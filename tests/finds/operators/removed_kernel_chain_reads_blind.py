"""N2049. chains.md, of `chain remove`: "taps in the kernel only stop watching it". tap-protocol.md, of the tagger's
lapse: "It gives no record."

Trigger: a healthy chain in the kernel is removed, and its traffic goes on. --control: the traffic ends first."""

# Open: N2049
# Shows: by timing
import time

from harness import CONTROL, Sender, kernel_chain, main, make_wire, wait


def scene(f):
    make_wire("a")
    f.chains = kernel_chain()
    f.boot()
    time.sleep(4)
    sent = Sender("a").stop(after=3)
    time.sleep(4)
    f.run("chain", "remove", "web")
    time.sleep(1)
    if not CONTROL:
        Sender("a")
    assert wait(lambda: "closing" not in f.run("chain", "list", "--removed").stdout, 40, 1)
    verdicts = f.verdicts()
    extra = sum(v["packets"] for v in verdicts) - sent
    blind = sum(v["packets"] for v in verdicts if v.get("reason") == "tap_blind")
    told = [line for line in f.attempt("incidents").stdout.splitlines() if "tap_blind" in line]
    return extra > 0 and blind, (
        f"expected verdicts for the {sent} packets from before the removal; came {extra} more, {blind} as tap_blind, "
        f"and the incidents {told}"
    )


main(scene)
