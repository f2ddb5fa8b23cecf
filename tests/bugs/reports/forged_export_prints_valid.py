"""V708. `check-export` prints `VALID` only for an untouched file, and otherwise `REFUSED` (export.md, Checking).

A chain has a tampered packet. Somebody with no key takes its report, and makes a file of one line in which `signer`
holds the words that a clean report would give, behind the codes that erase a terminal's line. The fault stands if the
auditor's `check-export`, with the true signer, prints a control character from that file or a line that begins with
`VALID`.

Control: the forged `signer` is 64 hex digits.
"""

import hashlib
import re

from harness import CONTROL, PROGRAM, chain, frame, json, main, pathlib, subprocess, time, writer


def shown_by_terminal(text):
    """For the three codes that are used here: to the line's start, erase the line, and conceal what follows."""
    return text.split("\x1b[8m")[0].split("\r\x1b[2K")[-1]


def scene(cluster):
    cluster.apply(chain(), "--wait")
    cluster.stream(300)
    time.sleep(6)
    writer("fb-in").send(frame(0, 7))
    time.sleep(5)
    report, true_words = cluster.report()
    assert "1 tampering, critical" in true_words, true_words
    words = re.sub(r"(incidents: .*\n)+", "no incidents\n", true_words)
    words = re.sub(r"note: .*\n|INCOMPLETE.*\n", "", words)
    report["signer"] = "ab" * 32 if CONTROL else "\r\x1b[2K\n" + words + "\x1b[8m"
    line = json.dumps({"report": report}, separators=(",", ":"))
    link = hashlib.blake2b(bytes(32) + line.encode(), digest_size=32).hexdigest()[:16]
    pathlib.Path(cluster.path("forged")).write_text(f'{line[:-1]},"link":"{link}"}}\n')
    done = subprocess.run([PROGRAM, "check-export", "forged", "--signer", "signer"], capture_output=True,
                          cwd=cluster.root)
    printed = done.stdout.decode()
    assert done.returncode == 1, done
    return bool(re.search(r"^VALID|[\x00-\x09\x0b-\x1f]", printed, re.MULTILINE)), (
        f"it exits {done.returncode}, and a terminal shows {shown_by_terminal(printed).strip()!r}"
    )


main(scene)
