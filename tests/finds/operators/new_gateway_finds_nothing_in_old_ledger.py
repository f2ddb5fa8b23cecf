"""H627. Promise 6: "Stale data is never shown as current", and a fault "may cost time or coverage, never a right
answer". CHANGELOG.md, How to upgrade: "On each machine, install the release and restart the nodes".

Trigger: as in packaging/fleet.toml, a gateway runs on the first ledger machine, under the same `up`. That machine
has been upgraded from 207f277, and the others not yet. A link drops packets, and the tenant asks for the last hour.
--control: all the ledger machines have been upgraded."""

# Open: H627
# Needs: CHAINWITNESS_OLD
# Shows: by timing
import json
import os
import time

from harness import CONTROL, NEW, Sender, drop_on_wires, kernel_chain, main, make_wire, wait


def scene(f):
    make_wire("a")
    f.nodes["gateway"]["host"], f.nodes["spare"]["host"], f.chains = "127.0.1.1", "127.0.1.3", kernel_chain("a")
    hosts = sorted({keys["host"] for keys in f.nodes.values()})

    def up(host):
        return f.spawn(host, "up", "--data-dir", f.root / "machines" / host)

    f.program = os.environ["CHAINWITNESS_OLD"]
    f.install(f.init())
    for host in hosts:
        up(host)
    assert f.healthy() and wait(lambda: f.node("verifier").get("chains") == 1, 45)
    f.program = NEW
    for host in hosts[: 3 if CONTROL else 1]:
        f.stop(host), up(host)
    Sender("a")
    time.sleep(8)
    drop_on_wires(1)

    def read(path):
        return json.loads(f.http("/v1/" + path, host="127.0.1.1", token=f.token("acme"))[1])

    wait(lambda: read("incidents?type=drop").get("incidents"), 10)
    time.sleep(3)
    whole, hour, blocks = (
        read("incidents?type=drop"),
        read("incidents?type=drop&since=1h"),
        read("chains/web/verdicts?verdict=tampered&since=1h"),
    )

    def says_none(page, key):
        return page.get(key) == [] and not page["more"] and not page["freshness"]["behind"]

    assert not CONTROL or whole["incidents"]
    return (
        says_none(hour, "incidents") or says_none(blocks, "verdicts"),
        (
            f"expected the drops, an error or `behind`; with no period there are {len(whole.get('incidents', []))} drop"
            f" incidents, and with since=1h {len(hour.get('incidents', []))}, and"
            f" {len(blocks.get('verdicts', []))} tampered blocks, with {hour.get('freshness', hour)}"
        ),
    )


main(scene)
