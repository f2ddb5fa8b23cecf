"""A spare is listed on one of five ledger machines, under a name of its own. The next bundles lack all implied spares.

With `--control` it is on a machine of its own.
"""

# Fixed: N3225

import pathlib
import subprocess
import sys
import tempfile

from testbed.script import CONTROL, PROGRAM, outcome_of


def node(name, role, host):
    return f'[[node]]\nname = "{name}"\nrole = "{role}"\nhost = "{host}"\n'


def spares(folder, settings, bundles):
    (folder / "fleet.toml").write_text(settings)
    words = [PROGRAM, "init", "fleet.toml", "--bundles", bundles]
    subprocess.run(words, cwd=folder, check=True, capture_output=True, timeout=60)
    return sorted(path.stem for path in folder.glob(f"{bundles}/*/identities/ledger-[2-5]-spare.pem"))


def job():
    settings = 'data_dir = "setup"\n' + "".join(node(f"ledger-{n}", "ledger", f"127.0.1.{n}") for n in range(1, 6))
    settings += "".join(node(role, role, "127.0.2.1") for role in ("tagger", "exit", "verifier"))
    settings += node("gateway", "gateway", "127.0.3.1")
    listed = node("spare", "verifier", "127.0.4.1" if CONTROL else "127.0.1.1")
    with tempfile.TemporaryDirectory() as folder:
        before = spares(pathlib.Path(folder), settings, "first")
        assert len(before) == 4, before
        after = spares(pathlib.Path(folder), settings + listed, "second")
    return after != before, f"of the four other ledger machines' spares, the new bundles have {after}"


sys.exit(outcome_of(job))
