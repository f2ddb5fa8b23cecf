"""What the tenant's commands claim, given answers that a check writes."""

import itertools
import json
import os
import select
import socket
import subprocess
import tempfile
import threading
import time
import unittest
from pathlib import Path
from typing import Any, Iterator

from scripted_gateway import BEHIND, CURRENT, Gateway, ago, incident, page, status, verdict
from waiting import PATIENCE_S, wait_for


class Claims(unittest.TestCase):
    def start(self, answer: Any, *words: str, first: str = "", **options: Any) -> Any:
        environment = {"CHAINWITNESS_GATEWAY": first + Gateway(self, answer).url, "CHAINWITNESS_TOKEN": "t"}
        options = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True} | options
        process = subprocess.Popen([os.environ["CHECK_PROGRAM"], *words], env=os.environ | environment, **options)
        self.enterContext(process)
        self.addCleanup(process.kill)
        return process

    def finish(self, answer: Any, *words: str, **options: Any) -> tuple[int, str, str]:
        process = self.start(answer, *words, **options)
        out, err = process.communicate(timeout=PATIENCE_S)
        return process.returncode, out, err

    def test_incidents_searches_back_until_it_has_the_last_ones(self) -> None:
        pages = {
            None: page(incidents=[], earlier="a", cursor="end"),
            "a": page(incidents=[incident(3)], earlier="b"),
            "b": page(incidents=[incident(1, last_time="2020"), incident(2, last_time="2021")], earlier="c"),
        }
        _, out, err = self.finish(lambda _, query, __: pages[query.get("before")], "incidents", "--last=3", "--json")
        self.assertEqual([json.loads(line)["id"] for line in out.splitlines()], ["1.1", "1.2", "1.3"])
        self.assertIn("--cursor end", err)

    def test_n2620_the_last_incidents_include_one_that_grew_between_pages(self) -> None:
        def answer(_: str, query: Any, __: str) -> Any:
            if "cursor" in query:
                return page(incidents=[incident(1)], cursor="later")
            return page(incidents=[]) if "before" in query else page(incidents=[], earlier="a", cursor="end")

        self.assertIn("number 1", self.finish(answer, "incidents", "--last=3")[1])

    def test_n2626_a_resumed_look_up_repeats_no_finding(self) -> None:
        harmed = [verdict(n, "tampered", findings=incident(0)["findings"]) for n in (3, 6)]
        answer = page(verdicts=[verdict(5)], findings=harmed, more_findings=False)
        ends = ["--src-ip=192.0.2.1", "--src-port=1", "--dest-ip=192.0.2.2", "--dest-port=2", "--proto=UDP"]
        _, out, _ = self.finish(lambda *_: answer, "observe", "web", "--json", "--cursor=1.5", *ends)
        self.assertEqual([json.loads(line)["sequence"] for line in out.splitlines()], [5, 6])

    def test_n2633_any_command_probes_a_silent_gateway(self) -> None:
        asked: list[str] = []
        silent = Gateway(self, lambda path, *_: asked.append(path) or time.sleep(30) or {})
        code, _, _ = self.finish(lambda *_: {"acknowledged": {}}, "acknowledge", "1.1", first=silent.url + ",")
        self.assertEqual((code, asked[1:]), (0, ["signer"]))

    def test_none_is_said_plainly_only_of_a_whole_answer(self) -> None:
        for things, words in [("incidents", []), ("verdicts", ["web"]), ("flows", ["web"])]:
            for gap in [{"freshness": BEHIND}, {"expired": True}, {"lost": True}]:
                command = "observe" if things == "verdicts" else things
                _, _, err = self.finish(lambda *_: page(**{things: []} | gap), command, *words)
                self.assertRegex(err, f"no {things} match .* some may be missing", gap)

    def test_a_duration_is_not_read_off_this_machines_clock(self) -> None:
        asked = []
        self.finish(lambda _, query, __: asked.append(query["since"]) or page(incidents=[]), "incidents", "--since=1m")
        self.assertTrue(60e6 <= int(asked[0].removesuffix("us")) <= (60 + PATIENCE_S) * 1e6)

    def test_a_status_that_waited_behind_many_lines_is_not_current(self) -> None:
        def lines() -> Iterator[Any]:
            yield verdict(0)
            for number in range(1, 6):  # As if the reader took this long over them.
                time.sleep(0.5)
                yield verdict(number)
            yield status(elapsed_ms=100)

        follower = self.start(lambda *_: lines(), "observe", "web", "--follow", "--all", "--json")
        self.assertRegex(follower.stderr.readline(), "^BEHIND")

    def test_a_cursor_is_saved_only_past_what_was_printed(self) -> None:
        lines = [incident(1), incident(1, summary="grown"), status(cursor="9")]
        place = Path(self.enterContext(tempfile.TemporaryDirectory()), "place")
        follower = self.start(lambda *_: lines, "incidents", "--follow", f"--cursor-file={place}")
        read = bytearray()
        os.set_blocking(follower.stdout.fileno(), False)
        wait_for("a saved place", lambda: read.extend(follower.stdout.buffer.read() or b"") or place.exists())
        follower.kill()
        self.assertIn(b"grown", read)

    def test_a_cursor_is_not_saved_past_what_a_crashed_pager_left_in_its_pipe(self) -> None:
        place = Path(self.enterContext(tempfile.TemporaryDirectory()), "place")
        follower = self.start(lambda *_: [incident(1), status()], "incidents", "--follow", f"--cursor-file={place}")
        self.assertTrue(select.select([follower.stdout], [], [], PATIENCE_S)[0])
        follower.stdout.close()
        wait_for("its end, or a saved place", lambda: follower.poll() is not None or place.exists())
        self.assertFalse(place.exists())

    def test_a_listing_ends_and_saves_its_place_before_it_is_read(self) -> None:
        place = Path(self.enterContext(tempfile.TemporaryDirectory()), "place")
        answer = page(incidents=[incident(1, summary="unread")], cursor="9")
        listing = self.start(lambda *_: answer, "incidents", f"--cursor-file={place}")
        self.assertEqual(listing.wait(PATIENCE_S), 0)
        self.assertIn("unread", listing.stdout.read())
        self.assertEqual(place.read_text(), "9\n")

    def test_a_follower_that_never_had_a_place_leaves_its_start_to_the_next(self) -> None:
        folder, asked = Path(self.enterContext(tempfile.TemporaryDirectory())), []
        words = ["incidents", "--follow", f"--cursor-file={folder}/place"]
        first = self.start(lambda _, query, __: asked.append(query) or (503, "later"), *words)
        wait_for("some tries", lambda: len(asked) > 6)
        first.kill()
        waited = [int(asked[6]["waited"].removesuffix("us"))]
        self.start(lambda _, query, __: waited.append(int(query.get("waited", "0us")[:-2])) or [status()], *words)
        wait_for("only a place", lambda: os.listdir(folder) == ["place"])
        self.assertTrue(1e6 < waited[0] < waited[1] + 1e5, waited)

    def test_a_first_listing_that_is_answered_late_reaches_back_and_saves_only_a_sure_place(self) -> None:
        for freshness, kept in [(CURRENT, "place"), (BEHIND, "place.start")]:
            folder, turns = self.enterContext(tempfile.TemporaryDirectory()), itertools.count()

            def answer(_: str, query: Any, __: str) -> Any:
                if next(turns) < 4:
                    return 503, "later"
                if query.get("last") == "0":
                    return page(incidents=[], earlier="a")
                return page(incidents=[incident(1)], freshness=freshness)

            self.assertIn("number 1", self.finish(answer, "incidents", "--last=0", f"--cursor-file={folder}/place")[1])
            self.assertEqual(os.listdir(folder), [kept])

    def test_an_unknown_age_keeps_a_late_listing_from_its_place_only_if_a_group_is_silent(self) -> None:
        for silent, kept in [({}, "place"), ({"earlier": "a"}, "place.start")]:
            folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
            (folder / "place.start").write_text("2020-01-01T00:00:00Z")
            answer = page(incidents=[], freshness=BEHIND, **silent)
            words = ["incidents", "--last=0", f"--cursor-file={folder}/place"]
            self.assertEqual(self.finish(lambda *_: answer, *words)[0], 0)
            self.assertEqual(os.listdir(folder), [kept])

    def test_a_late_listing_of_unknown_age_saves_no_place_if_it_may_have_changed_gateways(self) -> None:
        folder, turns = Path(self.enterContext(tempfile.TemporaryDirectory())), itertools.count()
        (folder / "place.start").write_text("2020-01-01T00:00:00Z")
        answer, words = page(incidents=[], freshness=BEHIND), ["incidents", f"--cursor-file={folder}/place"]
        self.assertEqual(self.finish(lambda *_: (503, "later") if next(turns) == 1 else answer, *words)[0], 0)
        self.assertEqual(os.listdir(folder), ["place.start"])

    def test_a_late_listing_keeps_to_the_time_in_since(self) -> None:
        folder, since = Path(self.enterContext(tempfile.TemporaryDirectory())), ago(30)
        (folder / "place.start").write_text(ago(100))
        found = [incident(1), incident(2, last_time=ago(10))]

        def answer(_: str, query: Any, __: str) -> Any:
            return page(incidents=[] if query["since"] == since else found)

        words = ["incidents", "--json", "--last=0", f"--since={since}", f"--cursor-file={folder}/place"]
        self.assertEqual([json.loads(line)["id"] for line in self.finish(answer, *words)[1].splitlines()], ["1.2"])

    def test_a_follower_does_not_stay_with_a_gateway_that_knows_less_than_the_last(self) -> None:
        def statuses(age_ms: Any, count: int) -> Iterator[Any]:
            for began in itertools.repeat(time.monotonic(), count):
                yield status(int((time.monotonic() - began) * 1000), freshness={"behind": True, "age_ms": age_ms})
                time.sleep(0.1)

        def cut_off(*_: Any) -> Iterator[Any]:
            tried.set()
            yield from statuses(None, 70)
            yield incident(2)

        tried = threading.Event()
        sound = Gateway(self, lambda *_: [incident(1)] if tried.is_set() else statuses(60_000, 1000))
        follower = self.start(cut_off, "incidents", "--follow", "--cursor=0", first=sound.url + ",")
        deadline = threading.Timer(PATIENCE_S, follower.kill)
        deadline.start()
        self.addCleanup(deadline.cancel)
        self.assertIn("number 1", follower.stdout.readline())

    def test_a_stream_whose_first_line_waited_is_not_current(self) -> None:
        def lines() -> Iterator[Any]:
            time.sleep(0.6)
            yield status(freshness={"behind": False, "age_ms": 1500})

        follower = self.start(lambda *_: lines(), "incidents", "--follow")
        self.assertIn("BEHIND", follower.stderr.readline())

    def test_a_follower_that_is_kept_behind_moves_on_and_skips_and_repeats_nothing(self) -> None:
        def cut_off(_: str, query: Any, __: str) -> Iterator[Any]:
            yield from [verdict(number) for number in range(int(query["cursor"][2:]), 2)]
            for began in itertools.repeat(time.monotonic()):
                yield status(int((time.monotonic() - began) * 1000), cursor="1.2", freshness=BEHIND)
                time.sleep(0.1)

        def whole(_: str, query: Any, __: str) -> Any:
            return [verdict(number) for number in range(int(query["cursor"][2:]), 4)]

        words = ["observe", "web", "--follow", "--json", "--cursor=1.0"]
        follower = self.start(whole, *words, first=Gateway(self, cut_off).url + ",")
        deadline = threading.Timer(PATIENCE_S, follower.kill)
        deadline.start()
        self.addCleanup(deadline.cancel)
        self.assertEqual([json.loads(line)["sequence"] for line in itertools.islice(follower.stdout, 4)], [0, 1, 2, 3])

    def test_a_duration_says_only_where_the_first_run_with_a_cursor_file_begins(self) -> None:
        folder, asked = Path(self.enterContext(tempfile.TemporaryDirectory())), []
        (folder / "place.start").write_text(time.strftime("%FT%TZ", time.gmtime(time.time() - 100)))
        answer = page(incidents=[], cursor="9")
        for since in ["10s", "10s", "2020-01-01T00:00:00Z"]:
            words = ["incidents", f"--since={since}", f"--cursor-file={folder}/place"]
            self.assertEqual(self.finish(lambda _, query, __: asked.append(query) or answer, *words)[0], 0)
        self.assertGreater(int(asked[0]["since"].removesuffix("us")), 110e6)
        resumed = [(query["cursor"], query.get("since")) for query in asked[1:]]
        self.assertEqual(resumed, [("9", None), ("9", "2020-01-01T00:00:00Z")])

    def test_a_follower_of_verdicts_that_starts_late_counts_back_from_when_it_was_run(self) -> None:
        turns = itertools.count()

        def answer(_: str, query: Any, __: str) -> Any:
            if next(turns) < 4:
                return 503, "later"
            if "follow" in query:
                return [verdict(int(query["cursor"][2:]))]
            first = 3 if "since" in query else int(query.get("before", "1.9")[2:]) - 1
            return page(verdicts=[verdict(first)], start=f"1.{first}", cursor=f"1.{first + 1}")

        follower = self.start(answer, "observe", "web", "--follow", "--last=1", "--json")
        self.assertEqual(json.loads(follower.stdout.readline())["sequence"], 2)

    def test_a_look_up_shows_each_pages_findings_once(self) -> None:
        def found(*sequences: int) -> Any:
            drop = {"kind": "drop", "packets": 1, "where": "fw>ids"}
            return [verdict(sequence, "tampered", findings=[drop]) for sequence in sequences]

        pages = {
            None: page(verdicts=[verdict(0), *found(2)], findings=found(1), more_findings=False, more=True, cursor="a"),
            "a": page(verdicts=[verdict(4)], findings=found(1, 2, 3, 5), more_findings=False),
        }
        connection = ["--src-ip=192.0.2.1", "--src-port=1", "--dest-ip=192.0.2.2", "--dest-port=2", "--proto=UDP"]
        words = ["observe", "web", "--all", "--json", *connection]
        _, out, _ = self.finish(lambda _, query, __: pages[query.get("cursor")], *words)
        self.assertEqual([json.loads(line)["sequence"] for line in out.splitlines()], list(range(6)))

    def test_a_list_of_chains_is_as_current_as_its_least_current_page(self) -> None:
        pages = {None: page(chains=[], freshness=BEHIND, more=True, cursor="a"), "a": page(chains=[])}
        self.assertIn("BEHIND", self.finish(lambda _, query, __: pages[query.get("cursor")], "chains")[2])

    def test_an_export_leaves_a_silent_gateway_only_if_that_answers_nothing_else(self) -> None:
        for paused in [True, False]:
            with self.subTest(paused=paused):
                self.assertEqual(self.export_through_a_silent_gateway(paused), "second" if paused else "first")

    def export_through_a_silent_gateway(self, paused: bool) -> str:
        exporting, released = threading.Event(), threading.Event()
        self.addCleanup(released.set)

        def silent(path: str, *_: Any) -> Any:
            if path == "signer" and not (paused and exporting.is_set()):
                return {}
            exporting.set()
            released.wait(None if paused else 6)
            return 400, "first"

        out = Path(self.enterContext(tempfile.TemporaryDirectory()), "out")
        first = Gateway(self, silent).url + ","
        return self.finish(lambda *_: (400, "second"), "export", "web", f"--out={out}", first=first)[2].split()[-1]

    def test_a_stream_that_is_cut_off_repeats_no_incident(self) -> None:
        first, turns = incident(1), itertools.count()
        follower = self.start(
            lambda *_: [status(), first] + [incident(2)] * min(next(turns), 1), "incidents", "--follow", "--json"
        )
        self.assertEqual([json.loads(follower.stdout.readline())["id"] for _ in range(2)], ["1.1", "1.2"])

    def test_a_follower_ends_on_a_cursor_that_is_refused(self) -> None:
        def answer(_: str, query: Any, __: str) -> Any:
            return [{"error": "past the end"}] if "follow" in query else (400, "past the end")

        code, _, err = self.finish(answer, "observe", "web", "--follow", "--cursor=1.9")
        self.assertEqual(code, 2)
        self.assertIn("error: past the end", err)

    def test_output_that_cannot_be_written_is_an_error(self) -> None:
        full = self.enterContext(open("/dev/full", "w"))
        for count, follow in itertools.product([1, 1000], [[], ["--follow"]]):
            some = [incident(number) for number in range(count)]
            given = some + [status()] if follow else page(incidents=some)
            self.assertEqual(self.finish(lambda *_: given, "incidents", "--all", *follow, stdout=full)[0], 2)

    def test_a_follower_is_told_of_each_loss(self) -> None:
        lines = [status(lost_chains=["web"]), status(), status(lost_chains=["web"]), {"error": "no more"}]

        def answer(_: str, query: Any, __: str) -> Any:
            return lines if "follow" in query else (400, "no more")

        self.assertEqual(self.finish(answer, "observe", "web", "--follow", "--all")[2].count("has lost verdicts"), 2)

    def test_a_new_place_in_an_incident_is_shown_at_once(self) -> None:
        lines = [incident(1), incident(1, summary="more"), incident(1, where="ids", summary="moved"), incident(2)]
        follower = self.start(lambda *_: lines, "incidents", "--follow")
        self.assertEqual([follower.stdout.readline().split()[-4] for _ in range(2)], ["1", "moved"])

    def test_a_gateway_that_says_nothing_is_passed_over(self) -> None:
        paused = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        first = f"http://127.0.0.1:{paused.getsockname()[1]},"
        self.assertIn("number 1", self.finish(lambda *_: page(incidents=[incident(1)]), "incidents", first=first)[1])


if __name__ == "__main__":
    unittest.main()
