"""N3061. verdicts.md: a `reroute` "includes a packet that the function blocked", and its block is not clean.

The first link copies 20 packets past a NAT and a firewall, 200 ms after the firewall has blocked each. No node fails.
With `--control` the first function translates nothing, and has no permission to.
"""

# Open: N3061
# Shows: by timing
from harness import CONTROL, Cluster, main, show, told, udp, unknown
from played import EXIT, FW_IN, FW_OUT, Played, port_of


def play(web, frame):
    inside = frame if CONTROL else udp(port_of(frame) + 10000, frame[42:])
    web.take(frame, ("nat", 2, "i"))
    web.take(inside, ("nat", 2, "o"), FW_IN)
    if port_of(frame) < 30000:
        web.take(frame, EXIT, after=0.2)
    else:
        web.take(inside, FW_OUT, EXIT)


def job():
    nat = "" if CONTROL else 'allow = ["nat"]'
    web = Played(play, chain='flows = "connection"', nat=nat, fw="may_drop = true")
    web.stages = {"tagger": [1], "nat": [2], "fw": [1], "exit": [1]}
    with Cluster(web, ledgers=1, replicas=1) as cluster:
        start = web.run(17, [(2 + n * 0.57, udp(5000 + n, b"forbidden")) for n in range(20)])
        show(verdicts := cluster.verdicts(web), start)
    own = [each for each in verdicts if each.get("src_port") in range(5000, 5020)]
    assert len(own) == 20, len(own)
    vouched = sum(each["verdict"] != "tampered" and not unknown(each) for each in own)
    kinds = told(verdicts)[1]
    story = f"expected 20 reroutes; got {dict(kinds)}, and {vouched} of their blocks are vouched for"
    return vouched or kinds["reroute"] < 20, story


main(job)
