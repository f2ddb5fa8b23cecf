#!/usr/bin/env python3
"""A function with `nat` translates one connection, and changes its translation every second, as a balancer does.

Every verdict must fit the verdict.schema.json that the gateway serves. With --control it keeps one translation. Needs
Python's jsonschema.
"""

# Open: V202
# Shows: by timing

import struct
import time

import jsonschema
from harness import CONTROL, Chain, Cluster, main, paced, udp


class Translated(Chain):
    def carry(self, packet, frame):
        other = udp(30000 + packet["n"] // 50 * (not CONTROL), struct.pack("!2I", packet["n"], 0))
        for stage, node, side, each in (("fw", 1, "i", frame), ("fw", 1, "o", other), ("ids", 2, "i", other),
                                        ("ids", 2, "o", other), ("exit", 1, "i", other)):
            self.sockets[self.device(stage, node, side)].send(each)


def job():
    chain = Translated(keys={"fw": 'allow = ["nat"]'})
    with Cluster(chain) as cluster:
        for _ in paced(50, 6):
            chain.send(5000)
        time.sleep(4)
        verdicts, schema = cluster.verdicts(chain), cluster.get("/verdict.schema.json")
    assert CONTROL or any(verdict["findings"] for verdict in verdicts), "the new translations got no finding"
    validator = jsonschema.Draft202012Validator(schema)
    errors = [error for verdict in verdicts if (error := next(validator.iter_errors(verdict), None))]
    if errors:
        return True, f"{len(errors)} of {len(verdicts)} verdicts do not fit the gateway's schema: {errors[0].message}"
    return False, f"all {len(verdicts)} verdicts fit the gateway's schema"


main(job)
