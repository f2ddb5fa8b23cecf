"""N2341. `chain apply --help`: with `--wait`, "Exit 1 unless a new chain's taps are ready for its packets".
operations.md: "A change that is saved but not yet in full effect exits 1".

Trigger: a chain in the kernel is added with `--wait` at interfaces that do not exist, and a running one is moved to
such. --control: they exist."""

# Open: N2341
# Shows: by timing
import time

from harness import CONTROL, kernel_chain, main, make_wire


def scene(f):
    for wire in "abc" if CONTROL else "a":
        make_wire(wire)
    f.chains = kernel_chain()
    f.boot()
    added = f.apply(kernel_chain("b", name="shop", vni=101), "--wait", check=False)
    moved = f.apply(kernel_chain("c"), check=False)
    time.sleep(3)
    again = f.apply(kernel_chain("b", name="shop", vni=101), "--wait", check=False)
    code, health = f.monitor("tagger")
    codes = [done.returncode for done in (added, moved, again)]
    return (
        any((each == 0) != (code == 200) for each in codes),
        f"adding, moving and adding again exited {codes}, and the tagger's /healthz says {code} {health.strip()}",
    )


main(scene)
