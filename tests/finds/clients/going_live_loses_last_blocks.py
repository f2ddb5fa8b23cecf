"""When a staged chain goes live, its last blocks get no verdict and no record, and its export checks as whole.

Promise (the brief, promise 2): every block that a tagger emitted gets exactly one final verdict; (trying-a-chain.md):
"A staged chain runs like any other"; (export.md): "Every block that began before `complete_until` has its verdict".
Trigger: the chain, whose first link drops everything, goes live a second after its last packet. Control: it is removed.
"""

# Open: N2026
# Shows: by timing

import socket
import subprocess
import time

from harness import CONTROL, ask, get, main, packet, read_all, stamp, wait_for

ADD = ("chain add web --tenant a --vni 7 --tagger tagger-1 --exit exit-1 --tagger-at in0:rx --exit-at out0:tx "
       "--function fw=witness-1 --enters fw=fw0:tx --leaves fw=fw0:rx --staged").split()


def stage(cluster):
    cluster.add_tenant("a")
    for name in ("in", "fw", "out"):
        subprocess.run(["ip", "link", "add", name + "0", "type", "veth", "peer", "name", name + "1"], check=True)
        for end in "01":
            subprocess.run(["ip", "link", "set", name + end, "addrgenmode", "none"], check=True)
            subprocess.run(["ip", "link", "set", name + end, "up"], check=True)
    cluster.run(*ADD, "--wait")


def go_live(cluster):
    listed = get(cluster.operator, "/v1/operator/chains")["chains"][0]
    spec = {**listed.get("spec", listed), "staged": False}
    assert ask(cluster.operator, "POST", "/v1/operator/apply", {"chains": [spec]})[0] == 200


def body(cluster):
    stage(cluster)
    time.sleep(5)
    out, token, path = socket.socket(socket.AF_PACKET, socket.SOCK_RAW), cluster.operator, cluster.path("export")
    out.bind(("in1", 0))
    for serial in range(300):
        out.send(packet(7, serial)[8:])
        time.sleep(0.003)
    until = stamp(time.time())
    time.sleep(1)
    cluster.run("chain", "remove", "web") if CONTROL else go_live(cluster)
    time.sleep(15)
    trial = "/v1/chains/web/verdicts?chain_id=1"
    wait_for(lambda: not get(token, trial)["freshness"]["behind"], 30, "the trial's list to be whole")
    verdicts = read_all(token, trial)
    judged, gaps = sum(one["packets"] for one in verdicts), sum(one["range"][1] is None for one in verdicts)
    cluster.must(token, "export", "web", "--chain-id", 1, "--until", until, "--out", path)
    code, summary, _ = cluster.cli(token, "check-export", path, "--signer", cluster.must(token, "signer"))
    print(summary)
    return judged < 300 and not gaps, (f"300 packets were dropped; {judged} are in a verdict, {gaps} records stand for "
                                       f"missing blocks, and the export checks with exit {code}")


main(body)
