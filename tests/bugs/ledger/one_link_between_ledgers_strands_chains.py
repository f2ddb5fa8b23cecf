"""A verdict group's leader that cannot reach group 0's leader goes on leading by its old list of assignments.

Five ledger machines, a spare verifier, a gateway and one edge server. One link is cut: the one between the leader of
group 1 and the leader of group 0. Both keep their majorities, and every other link works. Then the edge server's
verifier is killed. A spare must take its chain within seconds (O17), so that the reader is current again.

The control cuts the link between two other ledger machines instead.
"""

# Fixed: V601

import time

from harness import CONTROL, Cluster, Follower, Traffic, chain_text, main, wait, wait_for

PATIENCE = 60


def leaders(cluster):
    status = wait_for(cluster.status, 20, "the status")
    return {group["id"]: group["leader"] for group in status["groups"]}


def job():
    machines = {f"l{n}": ("", ["ledger"]) for n in range(1, 6)}
    machines |= {"spare": ("", ["verifier"]), "front": ("", ["gateway"]), "edge": ("", ["tagger", "exit", "verifier"])}
    with Cluster(machines, chain_text("web", 100, "edge-tagger", "edge-exit"), "groups = 1") as cluster:
        Traffic(cluster, {100: "edge-tagger"}, 100)
        reader = Follower(cluster, "front-gateway", ["web"])
        while len(set((led := leaders(cluster)).values())) == 1:  # One node leads both, so another election is needed.
            cluster.kill(led[0])
            time.sleep(1.5)
            cluster.start(led[0])
            wait_for(lambda: cluster.run("status", "--check", check=False).returncode == 0, 30, "a healthy cluster")
        wait_for(lambda: reader.statuses and not reader.behind(), 20, "a current reader")
        ends = [node for node in cluster.named("ledger") if (node in led.values()) != CONTROL][:2]
        link = cluster.cut([cluster.nodes[ends[0]][0]], [cluster.nodes[ends[1]][0]])
        cluster.say(f"leaders: {led}; the link between {ends[0]} and {ends[1]} is cut")
        time.sleep(5)
        assert not reader.behind()

        cluster.kill("edge-verifier")
        killed = time.time()
        wait(reader.behind, 4)
        current = wait(lambda: not reader.behind(), PATIENCE)
        took = time.time() - killed
        print(*cluster.run("status", check=False).stdout.splitlines()[3:8], sep="\n")
        print(*cluster.log("spare-verifier").splitlines()[-2:], sep="\n")
        if current:
            return False, f"the reader was current {took:.1f} s after the verifier's death"
        cluster.heal(link)
        healed = time.time()
        wait(lambda: not reader.behind(), 30)
        later = f"current {time.time() - healed:.1f} s after the link was mended"
        return True, f"no verdict for {took:.0f} s after the verifier's death; {later}"


main(job)
