"""H602. operations.md: "When a chain gives [a plain point] up, no other tenant gets it, on any tap of that server,
until its tap has heard so. Rewire the interface only once `chain apply` has given it to the next tenant." And
promise 9: a tenant reads only its own chains.

Trigger: a server is cut off from group 0's ledger nodes. One file moves acme's chain off an interface, and gives
that to tenant bolt. The interface is rewired once `chain apply` has succeeded. --control: the same two changes, in
two files."""

# Open: H602
# Shows: by timing
import json
import sys
import time

from harness import CONTROL, Sender, kernel_chain, main, make_wire, usual_nodes, wait


def scene(f):
    make_wire("a"), make_wire("b")
    f.tenants, f.chains = ["acme", "bolt"], kernel_chain("a", flows="connection")
    f.nodes = usual_nodes(6)
    f.boot()
    assert wait(lambda: f.node("verifier").get("chains") == 1, 40)
    time.sleep(3)
    for replica in f.status()["groups"][0]["replicas"]:
        f.cut("tagger", "exit", "verifier", to=f.nodes[replica["node"]]["host"])
    moved, given = kernel_chain("b", flows="connection"), kernel_chain("a", tenant="bolt", name="shop", vni=200)
    if CONTROL:
        f.apply(moved, check=False)
    done = f.apply(given if CONTROL else moved + given, check=False)
    if done.returncode != 0:
        return (
            "tagger" not in done.said and "exit" not in done.said,
            f"expected a refusal that names the tap; came {done.told}",
        )
    sent = Sender("a", source=77).stop(after=4)  # Only bolt's host 198.18.0.77 ever sends.
    f.mend()
    f.healthy(30)
    time.sleep(5)
    seen = f.verdicts(token=f.token("acme"))
    named = [v for v in seen if "198.18.0.77" in json.dumps(v)]
    if "--verbose" in sys.argv:
        print(*map(json.dumps, seen), "bolt:", *map(json.dumps, f.verdicts("shop")), sep="\n")
    return (
        True,
        (
            f"expected a refusal or exit 1 while the taps have not heard; came {done.told}. Of bolt's {sent} packets,"
            f" acme's token then read {sum(v.get('packets', 0) for v in seen)} in its own verdicts, {len(named)} of"
            " which give bolt's addresses"
        ),
    )


main(scene)
