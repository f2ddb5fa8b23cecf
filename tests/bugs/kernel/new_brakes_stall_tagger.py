"""One tenant gets 510 chains with plain `rx` points. Adding their brake queues takes seconds, and another
tenant's running chain must get verdicts meanwhile. With --control the points are `tx`, which get no brake.
With --restart the tagger is restarted later, and that is measured.
"""

import json
import sys
import time

import net

CHAINS, SECONDS = 510, 14


def test():
    net.network()
    with open("links", "w") as links:
        for n in range(CHAINS):
            links.write(f"link add name a{n} up type veth peer name b{n}\nlink set b{n} up\n")
    net.sh("ip -batch links")
    cluster = net.Cluster('[[tenant]]\nname = "other"\n' + net.chain())
    way = "tx" if net.CONTROL else "rx"
    with open("more.toml", "w") as more:
        for n in range(CHAINS):
            chain = net.chain(f"a{n}:{way}", None, None, f"b{n}:tx", name=f"c{n}", vni=200 + n)
            more.write(chain.replace("acme", "other"))
    if "--restart" in sys.argv:
        cluster.run("chain", "apply", "more.toml")
        time.sleep(9)
    sink = net.start_sink()
    time.sleep(0.3)
    sender = net.Job("client", net.trickle, SECONDS, 2000)
    end = time.time() + SECONDS - 1
    time.sleep(3)
    if "--restart" in sys.argv:
        cluster.nodes["tagger"].terminate()
        cluster.nodes["tagger"].wait()
        cluster.start("tagger")
    else:
        cluster.run("chain", "apply", "more.toml")
    count, since, longest, healths = 0, time.time(), 0, set()
    while time.time() < end:
        now = len(cluster.verdicts(wait=0.1))
        if now > count:
            count, since = now, time.time()
        longest = max(longest, time.time() - since)
        healths.add(json.loads(cluster.run("status", "--json").stdout)["health"])
    lost = sender.result() - len(sink.result())
    tally = net.tally(cluster.verdicts(wait=0))
    return longest > 1.8, f"no verdict for {longest:.1f} s; status {sorted(healths)}; lost {lost}; {tally}"


net.main(test)
