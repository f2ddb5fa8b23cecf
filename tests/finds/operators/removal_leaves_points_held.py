"""N2344. chains.md: "a handover takes two commands: the second works once the first has exited 0."

Trigger: the first is `chain remove`. --control: it is a `chain apply` that moves the chain to other points."""

# Open: N2344
# Shows: by timing
import time

from harness import CONTROL, kernel_chain, main, make_wire, wait


def scene(f):
    make_wire("a"), make_wire("b")
    f.tenants, f.chains = ["acme", "bolt"], kernel_chain()
    f.boot()
    f.apply(kernel_chain("b")) if CONTROL else f.run("chain", "remove", "web")
    began = time.monotonic()

    def hand_over():
        return f.apply(kernel_chain(tenant="bolt", vni=200), check=False)

    done = hand_over()
    assert wait(lambda: hand_over().returncode == 0, 40)
    return done.returncode != 0, f"the second gave {done.told}, and worked after {time.monotonic() - began:.0f} s"


main(scene)
