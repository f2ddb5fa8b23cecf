"""Each sentence that the web page says of a block, a period or an acknowledgement is true of it."""

import json
import re
import unittest
from pathlib import Path

from page_claims_check import Scripted, chain
from scripted_gateway import ago, incident, verdict
from waiting import wait_for

SCHEMA = Path(__file__).parents[2] / "docs/verdict.schema.json"
ANN = {"time": ago(5), "by": "tenant key 'ann'", "note": "", "seen_packets": 7, "packets_since": 40}
HALF_WATCHED = {"packets": 900, "clean": 873, "tampered": 0, "unverifiable": 27}
HALF_WATCHED |= {"coverage": 0.485, "packet_coverage": 0.97, "watched": 0.5}


class Truth(Scripted):
    def setUp(self):
        self.puts, self.report, self.on_put = [], {}, lambda body: None
        super().setUp()

    def answer(self, path, query, token):
        if "body" in query:
            self.puts.append(json.loads(query["body"]))
            return self.on_put(self.puts[-1]) or self.incidents[0]
        if path.endswith("report"):
            return {"report": self.report}
        if path.endswith("timing"):
            return {"carriers": [], "needed_bits": 20, "period_us": 100}
        return super().answer(path, query, token)

    def words_of(self, outcome="clean", **members):
        number = len(self.verdicts)
        self.verdicts.append(verdict(number, outcome, **members))
        self.visit(f"chain=web&block=1.{number}")
        self.see("#detail dl", f"number {number},")
        return self.texts("#detail-body")[0]

    def test_P30_1_a_function_with_a_selector_is_not_said_to_have_seen_all(self):
        self.chains[0]["functions"][0]["select"] = ["not udp port 6093"]
        words = self.words_of()
        self.assertIn("fw did not see any that are outside its selector, “not udp port 6093”", words)
        self.assertNotIn("Every function saw", words)
        self.picture("selector")

    def test_P30_the_present_settings_explain_no_block_of_earlier_ones(self):
        self.chains[0]["settings_version"] = 2
        self.assertIn("Every function saw these packets", self.words_of(settings_version=2))
        self.assertNotIn("Every function saw", self.words_of())
        self.assertNotIn("Too quiet", self.words_of("unverifiable", reason="too_few_carriers", contents="intact"))
        found = [{"kind": "reroute", "packets": 1, "where": "fw"}]
        self.assertIn("against a selector", self.words_of("tampered", findings=found))

    def test_P30_2_a_packet_may_have_reached_a_function_against_its_selector(self):
        self.chains[0]["functions"][0]["select"] = ["not udp port 6093"]
        for where, may_have in ("fw", True), ("ids", False):
            words = self.words_of("tampered", findings=[{"kind": "reroute", "packets": 1, "where": where}])
            self.assertEqual("reached a function whose selector excludes them" in words, may_have)
            self.assertEqual("Assume that they went through unfiltered" in words, not may_have)

    def test_P30_3_a_chain_that_may_not_be_delayed_is_not_called_quiet(self):
        self.chains[0]["carries"] = "none"
        words = self.words_of("unverifiable", reason="too_few_carriers", contents="intact")
        self.assertIn('carries = "none"', words)
        self.assertNotRegex(words, "quiet|25 packets")

    def test_P30_a_functions_own_packets_are_not_called_quiet(self):
        words = self.words_of("unverifiable", reason="too_few_carriers", contents="intact", flow="00c0ffee00c0ffee-1")
        self.assertIn("A function’s own packets", words)

    def test_P30_4_P20_a_drop_may_be_a_late_packet(self):
        words = self.words_of("tampered", findings=[{"kind": "drop", "packets": 1, "where": "fw>ids"}])
        self.assertRegex(words, "dropped or late.*did not come out in time.*ARP")
        self.assertNotRegex(words, "never came out|proves the loss")

    def test_P30_5_disturbed_timing_has_one_cause(self):
        self.words_of("unverifiable", reason="timing_noise", contents="intact")
        self.see("#detail details", "this block’s proof")
        self.assertNotIn("too few", self.texts("#detail-body")[0])

    def test_a_switchs_copy_is_not_called_a_forgery(self):
        found = [{"kind": "inject", "packets": 1, "where": "fw>ids", "switched": True}]
        words = self.words_of("tampered", findings=found)
        self.assertIn("while a guest migrates", words)
        self.assertNotIn("never sent", words)

    def test_N4634_what_a_switch_did_is_in_the_overview_and_the_summary(self):
        copied = [{"kind": "inject", "packets": 3, "where": "fw>ids", "switched": True}]
        self.incidents = [incident(1, type="switched", severity="minor", findings=copied)]
        self.chains[0]["latest"] = {"switched": ago(60)}
        self.see("#chains a", "Switched")
        self.visit("chain=web")
        self.see("#answer", "3 packets injected")
        self.assertNotIn("No tampering", self.texts("#answer")[0])

    def test_every_reason_of_a_live_chain_has_words(self):
        reasons = re.search(r'\[[^][]*"too_few_carriers"[^][]*]', SCHEMA.read_text())[0]
        for reason in sorted(set(json.loads(reasons)) - {"not_captured"}):
            self.words_of("unverifiable", reason=reason, contents="unknown")
            self.assertRegex(self.texts("#detail h2")[0], "^[A-Z]", reason)

    def test_a_headline_counts_the_other_readings_and_the_details_name_them(self):
        others = [{"kind": kind, "where": "fw"} for kind in ("modify", "inject", "reroute")]
        self.words_of("tampered", findings=[{"kind": "drop", "packets": 1, "where": "fw>ids", "or": others}])
        self.see("#detail h2", "one of 3 other readings")
        self.see("#detail dl", "altered inside fw, or injected inside fw, or sent around fw")

    def test_P31_6_going_back_to_all_chains_keeps_the_period(self):
        self.chains.append(chain(3, "mail"))
        self.chains[0]["latest"], self.chains[2]["latest"] = {"tampering": ago(600)}, {"tampering": ago(60)}
        self.see("#answer h2", "2 of 2 chains were harmed in the last hour")
        self.press("#chains a", "mail")
        self.see("#path-period", "in the last hour")
        self.press("#back")
        self.see("#answer h2", "2 of 2 chains were harmed in the last hour")

    def words_of_report(self, total=HALF_WATCHED, **members):
        self.report = {
            "month": "2027-01",
            "made_at": "2021-03-04T12:00:00Z",
            "sum": {"total": total, "intact": 0, "found": {"drop": 0, "modify": 7, "inject": 0, "reroute": 0}},
            "incident_counts": {},
            "unlisted_incidents": 0,
        } | dict.fromkeys(["hours", "incidents", "shortfalls", "settings_changes"], [])
        self.report |= members
        self.visit("chain=web&month=2027-01")
        self.see("#report h3")
        return self.texts("#report")[0]

    def test_V1323_V1326_a_report_calls_an_estimate_one_and_names_the_time_with_no_verdicts(self):
        words = self.words_of_report(HALF_WATCHED | {"not_yet_known": 0.4})
        self.assertRegex(words, r"An estimated 48\.5% .*40% of the time has no verdicts yet")

    def test_V1324_a_report_is_as_of_when_it_is_complete(self):
        self.assertRegex(self.words_of_report(complete_until="2020-03-04T12:00:00Z"), r"As of [^.]*2020")

    def test_V506_a_report_shows_unknown_coverage_as_unknown(self):
        total = {key: value for key, value in HALF_WATCHED.items() if key != "watched"} | {"coverage": None}
        words = self.words_of_report(total)
        self.assertRegex(words, "It is unknown what share.*97%, but it is unknown how much of the time was watched")

    def test_V1322_V1325_a_report_has_every_note_in_order(self):
        others = [ANN | {"time": ago(9999), "note": "first"}, ANN | {"time": ago(1), "by": "bob", "note": "last"}]
        words = self.words_of_report(incidents=[incident(1, acknowledged=ANN, other_notes=others)])
        self.assertRegex(words, "first.*Acknowledged by the tenant key 'ann'.*bob.*last")

    def test_P32_8_P3_a_report_says_when_it_was_made_and_gives_both_shares(self):
        gap = {"type": "coverage_lost", "reason": "tap_blind", "summary": "9 packets unverifiable: tap_blind"}
        words = self.words_of_report(
            incidents=[incident(1, acknowledged=ANN), incident(2, **gap)],
            incident_counts={"critical": {"tampering": 1, "coverage_lost": 1}},
        )
        self.assertRegex(words, r"As of .*2021.*48\.5% .*97%.*50% of the time.*Acknowledged by the tenant key 'ann'")
        self.assertNotIn("tap_blind", words)
        self.browser.execute_script("document.getElementById('report').scrollIntoView()")
        self.picture("report")

    def test_P3_recent_coverage_gives_both_shares(self):
        self.chains[0]["recent"] = HALF_WATCHED
        self.visit("chain=web")
        self.see("#lately", "Of those that were counted it is 97%, but only 50% of the time was watched")

    def open_incident(self, packets, **members):
        self.incidents = [incident(1, **members)]
        self.visit("chain=web&incident=1.1")
        self.grow_to(packets)

    def grow_to(self, packets):
        self.incidents[0]["findings"][0]["packets"] = packets
        self.see("#detail dl", f"{packets} packets altered")

    def put(self, note):
        before = len(self.puts)
        wait_for("the form", lambda: "Saving" not in self.texts("#acknowledgement button")[0])
        self.enter("incident-note", note)
        wait_for("the request", lambda: len(self.puts) > before)
        return self.puts[-1]

    def test_P33_9_an_acknowledgement_covers_what_was_read(self):
        self.open_incident(12, findings=[{"kind": "modify", "packets": 12, "where": "fw>ids"}])
        self.grow_to(612)
        self.assertEqual(self.put("twelve")["seen_packets"], 12)
        self.see("#acknowledgement", "leaves out 600 packets")
        self.resize(390, 800)
        self.picture("phone-grown")
        self.press("#acknowledgement button", "Include")
        self.assertEqual(self.put("all")["seen_packets"], 612)

    def test_V1321_an_acknowledgement_that_later_harm_has_outgrown_is_said_to_be_saved_and_not_to_hold(self):
        self.open_incident(47)
        self.on_put = lambda body: self.incidents[0].update(other_notes=[ANN])
        self.put("seven")
        self.see("#acknowledgement", "That is saved. But it has grown")

    def test_V1328_a_note_whose_answer_was_lost_is_not_offered_again_once_it_shows(self):
        self.open_incident(47)
        self.on_put = lambda body: (503, "the answer was lost")
        self.put("ticket 4711")
        self.see("#acknowledgement", "It is not known whether that was saved")
        self.incidents[0]["acknowledged"] = ANN | {"note": "ticket 4711"}
        self.see("#acknowledgement p", "ticket 4711")
        self.assertNotIn("not known", self.texts("#acknowledgement")[0])
        self.assertEqual(self.browser.execute_script("return document.getElementById('incident-note').value"), "")

    def test_Q11_a_suspect_gap_is_not_called_routine(self):
        gap = {"type": "coverage_lost", "reason": "tap_blind", "contents": "unknown", "findings": [], "suspect": True}
        self.incidents = [incident(1, severity="warning", **gap)]
        self.visit("chain=web&incident=1.1")
        self.see("#detail-body", "missing or extra then, beyond what that explains")

    def test_P33_9_a_mere_note_renews_nothing(self):
        self.open_incident(47, acknowledged=ANN)
        self.assertEqual(self.put("asked them"), {"note": "asked them", "note_only": True})

    def test_P33_10_11_each_author_is_named_with_the_count_that_was_covered(self):
        self.open_incident(47, acknowledged=ANN, other_notes=[ANN | {"by": "tenant key 'bob'"}])
        self.see("#acknowledgement p", "at 7 packets; 40 more since")
        self.see("#acknowledgement p", "'bob'")
        self.see("#incidents a", "Acknowledged at 7; 40 more since")
        self.picture("covered")

    def test_on_a_phone_a_panel_that_is_behind_says_so_in_view(self):
        self.resize(390, 400)
        self.open_incident(47)
        self.stalled = True
        self.see("#detail p.warn", "Behind")
        self.browser.execute_script("document.getElementById('detail').scrollTo(0, 9999)")
        top = self.browser.execute_script("return document.querySelector('#detail p.warn').getBoundingClientRect().top")
        self.assertTrue(0 < top < 400, top)
        self.picture("phone-behind")

    def test_a_phone_with_text_of_twice_the_size_needs_no_scrolling_sideways(self):
        self.incidents = [incident(1)]
        self.resize(195, 420)
        for address in "", "chain=web":
            self.visit(address)
            self.see("#incidents a")
            self.picture(f"large-text-{address[:5]}")


if __name__ == "__main__":
    unittest.main()
