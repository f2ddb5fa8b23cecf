#!/usr/bin/env python3
"""The set-up folder's token is stale, and then the gateway is down. `restore` must still see that the ledgers run."""
# Fixed: H1101

from fleet import main


def scene(f):
    def refuses():
        return "still run" in f.operator("restore", "monday.cwb", "--settings", f.settings, check=False).said

    f.boot()
    f.operator("backup", "monday.cwb")
    (f.setup / "operator.token").write_text("stale")
    with_gateway = refuses()
    f.stop("gateway")
    return not (with_gateway and refuses())


main(scene)
