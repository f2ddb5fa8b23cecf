"""Cuts some of a gateway's links, and no other node's. Needs nft."""

import os
import time
import urllib.request

from testbed.script import shell

GROUP = 4321


def restart_in_group(cluster, node, group):
    """So that a filter can tell its sockets from the others."""
    cluster.kill(node)
    os.setegid(group)
    cluster.start(node)
    os.setegid(0)


def filter_output(rule):
    rules = f"table inet cut {{\nchain out {{\ntype filter hook output priority 0\n{rule}\n}}\n}}\n"
    shell("nft", "-f", "-", text=rules)


def leader_port(group):
    for port in range(7500, 7515, 3):
        metrics = urllib.request.urlopen(f"http://127.0.0.1:{port + 1}/metrics").read().decode()
        if f'chainwitness_replica_leading{{group="{group}"}} 1' in metrics:
            return port


def part_leaders(cluster):
    """Has two ledger nodes lead groups 0 and 1."""
    for _ in range(10):
        if leader_port(0) != leader_port(1):
            break
        node = f"ledger-{(leader_port(0) - 7500) // 3 + 1}"
        cluster.kill(node)
        time.sleep(3)
        cluster.start(node)
        cluster.wait_healthy()
    assert leader_port(0) != leader_port(1)
