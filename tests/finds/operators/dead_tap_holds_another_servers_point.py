"""H619. operations.md: "When a chain gives [a plain point] up, no other tenant gets it, on any tap of that server,
until its tap has heard so."

Trigger: a function's server is dead. The chain leaves it, and also moves to other interfaces on its healthy edge
server, whose taps hear at once. Another tenant then asks for the old interfaces, for 30 s. --control: the
function's server is up."""

# Open: H619
# Shows: by timing
from harness import CONTROL, EDGE2, kernel_chain, main, make_wire, table, wait


def scene(f):
    make_wire("a"), make_wire("b"), make_wire("w")
    f.nodes["witness"] = dict(role="witness", host=EDGE2)
    f.tenants = ["acme", "bolt"]
    f.chains = kernel_chain("a") + table(
        "chain.function", name="fw", witness="witness", enters=["w-in:tx"], leaves=["w-in:rx"]
    )
    f.boot()
    if not CONTROL:
        f.stop("witness", kill=True)
    f.apply(kernel_chain("b"), check=False)

    def ask():
        return f.apply(kernel_chain("a", tenant="bolt", name="shop", vni=200), check=False)

    wait(lambda: ask().returncode == 0, 30, 1)
    done = ask()
    return (
        done.returncode != 0 and "witness" not in done.said,
        f"expected the point to be free, or the dead tap to be named; came {done.told}",
    )


main(scene)
