"""H615. operations.md: "A VNI is never given to another tenant", "A path with an inline tap never changes", and "A
plain point takes every frame, so no other chain can have that interface and direction on that tap." CHANGELOG.md:
upgrade "ledger nodes first, then gateways and verifiers".

Trigger: in an upgrade from 207f277 the ledger nodes are done, and a gateway is not yet. Through it, tenant bolt is
given the plain points of acme's running chain. Either release alone refuses that. --control: the gateway is
upgraded first too."""

# Open: H615
# Needs: CHAINWITNESS_OLD
# Shows: by timing
import time

from harness import CONTROL, NEW, Sender, kernel_chain, main, make_wire


def scene(f):
    make_wire("a")
    f.tenants, f.chains = ["acme", "bolt"], kernel_chain("a", flows="connection")
    f.boot_old()
    theft = kernel_chain("a", tenant="bolt", name="shop", vni=200, flows="connection")
    before = f.apply(theft, check=False)
    assert before.returncode == 2 and "acme" in before.said, before.told
    f.upgrade("ledger-1", "ledger-2", "ledger-3", *(["gateway"] if CONTROL else []))
    f.program = NEW if CONTROL else f.program
    assert f.healthy()
    done = f.apply(theft, check=False)
    f.upgrade("gateway", "spare", "verifier", "tagger", "exit")
    f.program = NEW
    f.healthy(15)
    if "shop" not in f.run("chain", "list").said:
        return False, f"expected a refusal; came {done.told}"
    sent = Sender("a", source=77).stop(after=4)  # Only acme's host 198.18.0.77 ever sends.
    time.sleep(4)
    packets = [
        sum(v["packets"] for v in f.verdicts(name, token=f.token(tenant)))
        for tenant, name in (("acme", "web"), ("bolt", "shop"))
    ]
    return (
        True,
        (
            f"expected a refusal; came {done.told}. After the upgrade, of acme's {sent} packets acme read"
            f" {packets[0]} in its verdicts and bolt {packets[1]}; status: {f.status()['health']}"
        ),
    )


main(scene)
