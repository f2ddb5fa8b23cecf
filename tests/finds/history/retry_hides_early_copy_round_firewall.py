"""N3062. verdicts.md: a `reroute` "includes a packet that the function blocked", and its block is not clean.

Each of 20 packets is sent again after 50 ms. A link copies the first to the exit, and gives it to the firewall 100 ms
later, which blocks it. The retry passes. No node fails. With `--control` the retry is blocked too.
"""

# Open: N3062
# Shows: by timing
from harness import CONTROL, Cluster, main, show, told, udp
from played import EXIT, FW_IN, FW_OUT, Played, port_of

seen = set()


def play(web, frame):
    is_twin, is_first = port_of(frame) < 30000, frame not in seen
    seen.add(frame)
    if is_twin and is_first:
        web.take(frame, EXIT)
        web.take(frame, FW_IN, after=0.1)
    elif is_twin and CONTROL:
        web.take(frame, FW_IN)
    else:
        web.take(frame, FW_IN, FW_OUT, EXIT)


def job():
    web = Played(play, chain='flows = "connection"', fw="may_drop = true")
    with Cluster(web, ledgers=1, replicas=1) as cluster:
        twins = [(2 + n * 0.57 + wait, udp(5000 + n, b"forbidden")) for n in range(20) for wait in (0, 0.05)]
        start = web.run(17, twins)
        show(verdicts := cluster.verdicts(web), start)
    own = [each for each in verdicts if each.get("src_port") in range(5000, 5020)]
    assert sum(each["packets"] for each in own) == 40
    doubted = {each["src_port"] for each in own if each["verdict"] != "clean" and each.get("contents") != "intact"}
    story = f"{20 - len(doubted)} of 20 pairs are wholly vouched for; findings: {dict(told(verdicts)[1])}"
    return len(doubted) < 20, story


main(job)
