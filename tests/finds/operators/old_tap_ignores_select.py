"""H616. Promise 9: "A tenant reads only its own chains". networks.md: packets outside a chain's `select` "Pass
every tap unchecked and uncounted". CHANGELOG.md: in an upgrade, "Commands that use a data folder work again once a
gateway is done."

Trigger: the ledger nodes and the gateway have been upgraded from 207f277, and an edge server not yet. A chain for
acme's VLAN of a trunk is added there. Only another tenant's VLAN carries traffic. --control: the edge server is
upgraded first too."""

# Open: H616
# Needs: CHAINWITNESS_OLD
# Shows: by timing
import json
import time

from harness import CONTROL, NEW, Sender, kernel_chain, main, make_wire, wait


def scene(f):
    make_wire("a")
    f.boot_old()
    f.upgrade(
        "ledger-1", "ledger-2", "ledger-3", "gateway", "spare", *(["verifier", "tagger", "exit"] if CONTROL else [])
    )
    f.program = NEW
    assert wait(lambda: f.node("verifier").get("chains") == 1, 60) and f.healthy()
    done = f.apply(
        kernel_chain("a", name="trunk", vni=101, flows="connection", select=["vlan 7"]), "--wait", check=False
    )
    if done.returncode == 2:
        return CONTROL, f"expected a refusal, or none of VLAN 8 in acme's verdicts; came {done.told}"
    time.sleep(2)
    sent = Sender("a", source=77, wrap=lambda frame: frame[:12] + bytes.fromhex("8100 0008") + frame[12:]).stop(after=4)
    time.sleep(4)
    seen = f.verdicts("trunk", token=f.token("acme"))
    packets, named = sum(v["packets"] for v in seen), sum("198.18.0.77" in json.dumps(v) for v in seen)
    return (
        packets,
        (
            f"expected a refusal, or none of VLAN 8 in acme's verdicts; came {done.told}, and acme read {packets} of"
            f" those {sent} packets, with their addresses in {named} verdicts; status: {f.status()['health']}"
        ),
    )


main(scene)
