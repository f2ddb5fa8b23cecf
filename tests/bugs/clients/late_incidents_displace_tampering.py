"""`incidents --cursor-file` is run now and then, as by cron. Its first run finds the gateway down.

A packet of `web` is then altered. Another chain's tagger was cut off from its verifier for 9 s, so 28 drops from before
the first run are saved after that. The second run must print the tampering. Control: no link is cut. Needs nft.
"""

# Fixed: N932

import json
import subprocess
import time

import harness
from harness import CONTROL, DROP, MODIFY, main, packet, read_all, send, thread
from two_taggers import SECOND_TAGGER, add_other_chain

FLOWS = 28


def send_other():
    harness.TAGGER = SECOND_TAGGER
    send(lambda n: packet(101, n, port=1024 + n % FLOWS, act=DROP * (3000 <= n < 3000 + FLOWS)), 1000, 5)


def body(cluster):
    token = cluster.add_tenant("a")
    cluster.add_chain("a", "web", 100)
    add_other_chain(cluster)
    time.sleep(3)
    cluster.kill("gateway-1")
    cluster.background(send_other)
    time.sleep(2.5)
    rule = "" if CONTROL else f"tcp dport {SECOND_TAGGER} reject with tcp reset"
    rules = f"table inet cut {{\nchain out {{\ntype filter hook output priority 0\n{rule}\n}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    time.sleep(3.5)
    words = ["incidents", "--json", "--cursor-file", cluster.path("place")]
    thread(send, lambda n: packet(100, n, act=MODIFY * (n == 100)), 100, 3)
    assert cluster.cli(token, *words, ports=[7602])[0] == 2
    subprocess.run(["nft", "delete", "table", "inet", "cut"], check=True)
    cluster.start("gateway-1")
    time.sleep(8)
    runs = [cluster.cli(token, *words, ports=[7602]) for _ in range(2)]
    saved = read_all(token, "/v1/incidents?type=tampering&chain=web", "incidents")
    assert saved and all(code == 0 for code, _, _ in runs)
    printed = {json.loads(line)["id"] for _, out, _ in runs for line in out.splitlines()}
    skipped = [each["summary"] for each in saved if each["id"] not in printed]
    return bool(skipped), f"it printed {len(printed)}, skipped {skipped}, and says {runs[0][2].splitlines()[0]!r}"


main(body, gateways=1)
