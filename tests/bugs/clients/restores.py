"""Restoring the harness's cluster, as the manual says."""

from harness import wait_for

LEDGERS = ["ledger-1", "ledger-2", "ledger-3"]


def back_up(cluster):
    cluster.run("backup", cluster.path("monday.cwb"))


def restore(cluster, around=lambda node, job: job()):
    """Returns tenant a's new token. around(node, job) does each start, and with no node the command itself."""
    for node in LEDGERS:
        cluster.kill(node)
    around(None, lambda: cluster.run("restore", cluster.path("monday.cwb")))
    for node in list(cluster.nodes):
        cluster.kill(node)
        around(node, lambda: cluster.start(node))
    cluster.operator = open(cluster.data + "/operator.token").read().strip()

    def all_are_in():
        code, out, _ = cluster.cli(cluster.operator, "status")
        return code == 0 and not any(words in out for words in ("are down", "no leader", "no verifier"))

    wait_for(all_are_in, 40, "the new incarnation")
    return open(cluster.data + "/tenants/a.token").read().strip()
