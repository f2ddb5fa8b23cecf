"""One of five implied spares is written into the settings, and the next bundles lack the other four.

With `--control` the listed spare is a new one, on a machine of its own.
"""

# Fixed: N3021

import pathlib
import subprocess
import sys
import tempfile

from testbed.script import CONTROL, PROGRAM, outcome_of


def node(name, role, host):
    return f'[[node]]\nname = "{name}"\nrole = "{role}"\nhost = "{host}"\n'


def spares(folder, settings, bundles):
    (folder / "fleet.toml").write_text(settings)
    subprocess.run([PROGRAM, "init", "fleet.toml", "--bundles", bundles], cwd=folder, check=True, capture_output=True)
    return sorted(path.stem for path in folder.glob(f"{bundles}/*/identities/ledger-*-spare.pem"))


def job():
    settings = 'data_dir = "setup"\n' + "".join(node(f"ledger-{n}", "ledger", f"127.0.1.{n}") for n in range(1, 6))
    settings += "".join(node(role, role, "127.0.2.1") for role in ("tagger", "exit", "verifier"))
    settings += node("gateway", "gateway", "127.0.3.1")
    name, host = ("spare", "127.0.4.1") if CONTROL else ("ledger-1-spare", "127.0.1.1")
    with tempfile.TemporaryDirectory() as folder:
        before = spares(pathlib.Path(folder), settings, "first")
        assert len(before) == 5, before
        after = spares(pathlib.Path(folder), settings + node(name, "verifier", host), "second")
    return after != before, f"of five ledger machines' spares, the new bundles have {after}"


sys.exit(outcome_of(job))
