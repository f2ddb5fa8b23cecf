"""N3245. An idle chain's backup is from release 0.5.0, with a retention time. It is restored, and that is set again.
When the backup's verdicts have expired, a search of the chain answers 503.

$CHAINWITNESS_OLD is a build of 27175e74. With `--control` this release makes the backup.
"""

import os
import time

from fleet import CONTROL, NEW, main, wait


def scene(f):
    f.program = NEW if CONTROL else os.environ["CHAINWITNESS_OLD"]
    f.boot()
    f.operator("retention", "30s", "--yes")
    f.traffic(seconds=4)
    time.sleep(40)
    flow = f.verdicts()[-1]["flow"]
    f.operator("backup", "all.cwb")
    f.stop()
    f.program = NEW
    f.restore("all.cwb")
    assert wait(lambda: f.operator("retention", "30s", "--yes", "--history", "397d", check=False).returncode == 0, 30)
    assert f.healthy()

    def errors():
        pages = {query: f.page(query=query) for query in (f"flow={flow}", "verdict=tampered", "last=100", "limit=1")}
        return {query: page["error"] for query, page in pages.items() if "malformed" in page.get("error", "")}

    failed = wait(errors, 50, 1)
    return bool(failed), f"reads that fail: {failed}"


main(scene)
