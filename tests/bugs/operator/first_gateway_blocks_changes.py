"""Of two gateways the first one's server is expelled, and goes on running. With --control it is the second one's."""

# Fixed: F39

import time

from fleet import CONTROL, FRONT, main


def scene(f):
    f.nodes["gateway-2"] = dict(role="gateway", host="127.0.3.2")
    f.boot()
    f.operator("server", "expel", "127.0.3.2" if CONTROL else FRONT)
    time.sleep(7)
    f.operator("status")
    tries = [
        f.operator(*words, check=False)
        for words in (
            ["tenant", "rotate-token", "acme"],
            ["chain", "rotate-key", "web"],
            ["tenant", "add", "new"],
            ["node", "remove", "gateway-2" if CONTROL else "gateway"],
            ["rotate-operator-token", "new.token"],
        )
    ]
    failed = [done for done in tries if done.returncode != 0]
    return bool(failed), f"`status` works, and {len(failed)} of {len(tries)} changes fail" + (
        f": {failed[0].said[:150]}" if failed else ""
    )


main(scene)
