"""H309. export.md, Checking: "Every block that began before `complete_until` has its verdict in the file";
otherwise the summary says INCOMPLETE.

One of a chain's two taggers is cut off. The tenant exports a period that ended 5 s ago. The export is VALID and not
INCOMPLETE. Once the tagger is back, blocks that began in that period get verdicts, which the signed file lacks.
`--control` cuts nothing. """

# Open: H309
# Shows: by timing
import json
import subprocess
import time
from datetime import datetime, timezone

from harness import CONTROL, PROGRAM, Chain, Cluster, main, seconds, show


def job():
    web = Chain(stages={"tagger": [1, 2], "fw": [1], "ids": [2], "exit": [1]})
    web.use["tagger"] = [1, 2]
    with Cluster(web) as cluster:
        file, signer, since, until = (
            f"{cluster.folder}/export",
            f"{cluster.folder}/signer",
            time.time(),
            time.time() + 7,
        )
        dates = [datetime.fromtimestamp(at, timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ") for at in (since, until)]
        steps = [
            (3, lambda: CONTROL or cluster.cut("tagger-2")),
            (12, lambda: cluster.run("export", "web", "--since", dates[0], "--until", dates[1], "--out", file)),
            (12, lambda: CONTROL or cluster.mend("tagger-2")),
        ]
        start = web.traffic(200, 24, steps=steps)
        verdicts = cluster.verdicts(web)
        show(verdicts, start)
        with open(signer, "w") as out:
            out.write(cluster.run("signer"))
        code = subprocess.run([PROGRAM, "check-export", file, "--signer", signer], capture_output=True).returncode
        assert code in (0, 3)
        with open(file) as lines:
            head, *exported, _ = map(json.loads, lines)
        whole = min(until, seconds(head["export"]["complete_until"])) if head["export"]["complete_until"] else 0
        blocks = [v for v in verdicts if not v["flow"].endswith("-1") and since < seconds(v["first_time"]) < whole]
        lacking = [v for v in blocks if v["sequence"] not in {each["sequence"] for each in exported}]
        return (
            lacking,
            (
                f"expected all {len(blocks)} blocks that began before complete_until; the export lacks {len(lacking)}, "
                f"with {sum(v['packets'] for v in lacking)} packets, and check-export exits {code}"
            ),
        )


main(job)
