"""In a cluster of the most groups, `incidents --cursor-file` must resume from a cursor that names each of them.

The cursor is written here; many_servers_cursor_refused.py has a gateway give one. Control: it names 100 groups.
"""

# Fixed: N980

from harness import API, CONTROL, main

GROUPS = 1024


def body(cluster):
    token = cluster.add_tenant("a")
    groups = range(1, (100 if CONTROL else GROUPS) + 1)
    with open(cluster.path("place"), "w") as place:  # Each position is as long as a sealed one.
        size = place.write("0" + "".join(f"_{group}-{1:033}_{group}-t1800000000000" for group in groups))
    code, _, err = cluster.cli(token, "incidents", "--cursor-file", place.name, ports=API[:1])
    assert code == 0 or "headers" in err, err[-200:]
    return code != 0, f"with a cursor of {size} bytes, it ends with {code}: {err[:60]!r}"


main(body, gateways=1, ledgers=1, replicas=1, groups=GROUPS)
