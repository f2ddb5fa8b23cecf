#!/usr/bin/env python3
"""Five machines follow the runbook's upgrade and roll-back, under the deeds of reloads_meet_faults.py.

Every deed must be told once, nothing else may be accused, and no packet may be of unknown contents.
With --slow-start the new taps take 8 s to start, as on a starved machine. With --old-joins a server of the old release
joins after the finish.
"""

# Fixed: N6450 --slow-start
# Fixed: N6451 --old-joins
# Needs: cores

import os
import sys
import time
from pathlib import Path

import net
from machines import NEW, NODES, OLD, Machines
from reloads_meet_faults import audit, send
from testbed.script import wait_for


def write_slow_release():
    Path("slow").write_text(f'#!/bin/sh\ncase "$*" in *--role=exit* | *--role=witness*) sleep 8; esac\nexec {NEW} "$@"')
    os.chmod("slow", 0o755)
    return "slow"


def join_with_the_old_release(machines):
    token = machines.invite("s3")
    refused = machines.join("s3", token)
    machines.install("s3", NEW)
    assert machines.join("s3", token).returncode == 0
    machines.start("s3")
    wait_for(lambda: "17 of 17 nodes up" in machines.execute("status").said, 60, "the new server")
    return [] if refused.returncode == 2 and "install the later release" in refused.said else [refused.said]


def job():
    machines = Machines()
    time.sleep(4)  # For 3 s after a log begins, extra packets prove nothing.
    began, sender = len(machines.verdicts()), net.Job(None, send)

    def change(release, *names):
        machines.change_to(release, *names)
        machines.await_health()

    change(write_slow_release() if "--slow-start" in sys.argv else NEW, "s1", "s2")
    change(OLD, "s2")
    assert machines.execute("upgrade", "finish", check=False).returncode == 2
    for name in NODES.keys() - {"s1"}:
        change(NEW, name)
    wait_for(lambda: machines.execute("upgrade", "finish", check=False).returncode == 0, 60, "the finish")
    wait_for(lambda: "\nedition 1006\n" in machines.execute("status").stdout, 60, "the chain's new edition")
    wrongs = join_with_the_old_release(machines) if "--old-joins" in sys.argv else []
    time.sleep(2)
    Path("done").touch()
    deeds, lost = sender.result()
    machines.await_health()
    time.sleep(4.5)
    verdicts = machines.verdicts()[began:]
    wrongs += audit(verdicts, deeds)[0]
    unknown = {verdict["reason"] for verdict in verdicts if verdict.get("contents") == "unknown"}
    return bool(wrongs or unknown or lost), (wrongs, f"unknown: {unknown}", f"{len(deeds)} deeds", net.tally(verdicts))


net.main(job)
