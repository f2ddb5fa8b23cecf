"""Restoring the harness's cluster, as the manual says."""

LEDGERS = ["ledger-1", "ledger-2", "ledger-3"]


def back_up(cluster):
    cluster.run("backup", cluster.path("monday.cwb"))


def restore(cluster):
    for node in LEDGERS:
        cluster.kill(node)
    cluster.run("restore", cluster.path("monday.cwb"))
    for node in LEDGERS:
        cluster.start(node)
    cluster.wait_healthy()
