"""Whatever the web page shows in Chromium is true of the time that it names, or says that it is behind."""

import json
import unittest

from page_claims_check import CALL, Scripted
from scripted_gateway import BEHIND, ago, incident, verdict
from waiting import wait_for

NOTE = {"time": ago(5), "by": "tenant key 'ann'", "note": "ticket 4711"}

# Keeps what else is shown at the very moment that the badge turns.
WATCH_BADGE = """
new MutationObserver(() => {
  if (document.querySelector('#freshness.warn')) window.shownThen ??= document.getElementById('view').innerText;
}).observe(document.getElementById('freshness'), {childList: true});"""


class Currency(Scripted):
    def setUp(self):
        self.puts, self.put_answer, self.report = [], None, {}
        super().setUp()

    def answer(self, path, query, token):
        if "body" in query:
            self.puts.append(json.loads(query["body"]))
            return self.put_answer or self.incidents[0]
        if path.endswith("report"):
            return {"report": self.report}
        given = super().answer(path, query, token)
        if "unacknowledged" in query:
            given["incidents"] = [each for each in given["incidents"] if "acknowledged" not in each]
        return given

    def open_incident(self, **members):
        self.incidents = [incident(1, "drop", **members)]
        self.visit("chain=web&incident=1.1")
        self.see("#detail dl", "1 packet dropped")

    def test_H1202_an_open_incident_says_that_it_is_behind_and_then_catches_up(self):
        self.open_incident()
        self.stalled = True
        self.see("#detail .warn", "Behind")
        self.incidents[0]["findings"][0]["packets"] = 320
        self.stalled = False
        self.see("#detail dl", "320 packets dropped")

    def test_H1204_an_acknowledgement_names_what_was_shown(self):
        self.open_incident(severity="info")
        self.enter("incident-note", "fine")
        self.see("#acknowledgement", "not acknowledged")
        self.assertEqual(self.puts, [{"note": "fine", "seen_severity": "info", "seen_packets": 1}])

    def test_H1205_a_colleagues_notes_appear(self):
        self.open_incident()
        self.incidents[0] |= {"acknowledged": NOTE, "other_notes": [NOTE | {"note": "an earlier one"}]}
        self.see("#acknowledgement", "ticket 4711")
        self.see("#acknowledgement", "an earlier one")

    def test_H1209_an_acknowledgement_with_no_answer_is_not_said_to_have_failed(self):
        self.open_incident()
        self.put_answer = 503, "the ledger does not answer"
        self.enter("incident-note", "ticket 4711")
        self.see("#acknowledgement", "not known whether")
        self.put_answer = 403, "it needs the scope 'respond'"
        self.enter("incident-note", "ticket 4711")
        self.see("#acknowledgement", "Cannot acknowledge")

    def test_H1206_a_list_of_all_history_drops_what_another_has_acknowledged(self):
        self.incidents = [incident(1)]
        self.visit("period=all&type=open")
        self.see("#incidents a")
        self.incidents[0]["acknowledged"] = NOTE
        self.see("#incidents", "None in all saved history")

    def test_H1208_unnamed_connections_are_not_counted_as_one(self):
        found = {"kind": "drop", "packets": 1, "where": "fw>ids"}
        self.incidents = [incident(1, findings=[found | CALL | {"src_port": port} for port in range(8)] + [found])]
        self.see("#incidents a", "and others")

    def test_H1210_a_report_shows_its_harm_and_its_gaps(self):
        total = {"packets": 9, "clean": 9, "tampered": 0, "unverifiable": 0, "coverage": 1}
        self.report = {
            "month": "2027-01",
            "made_at": ago(0),
            "sum": {"total": total, "intact": 0, "found": {"drop": 3, "modify": 25, "inject": 0, "reroute": 0}},
            "incidents": [incident(n) for n in range(25)] + [incident(99, type="coverage_lost")],
            "incident_counts": {"critical": {"tampering": 25}, "warning": {"coverage_lost": 1}},
            "unlisted_incidents": 0,
        } | dict.fromkeys(["hours", "shortfalls", "settings_changes"], [])
        self.visit("chain=web&month=2027-01")
        for words in "3 dropped, 25 altered", "1 coverage gap", "number 99":
            self.see("#report", words)

    def test_H1213_H1215_means_name_their_time(self):
        self.chains[0]["recent"] = {"packets": 78, "coverage": 1}
        self.open_incident(chain_drop_rate=0.076)
        self.see("#detail", "Averaged over one to two minutes, the chain lost 7.6%")
        self.see("#lately", "in the last one to two minutes")

    def test_H1214_the_link_of_a_harmed_chains_row_keeps_the_harm_in_view(self):
        self.incidents = [incident(1)]
        self.see("#chains a[href*='harmed=" + self.incidents[0]["first_time"].replace(":", "%3A") + "']")

    def test_H1216_nothing_is_green_once_the_badge_says_behind(self):
        self.chains[0]["recent"] = {"packets": 78, "coverage": 1}
        for address in "", "chain=web":
            self.stalled = False
            self.visit(address)
            self.browser.refresh()
            self.see("#answer .good")
            self.see("#view", "checked in full")
            self.browser.execute_script(WATCH_BADGE)
            self.stalled = True
            shown = wait_for("the badge", lambda: self.browser.execute_script("return window.shownThen"))
            self.assertIn("This answer is behind", shown)
            self.assertNotIn("checked in full", shown)

    def test_H1217_a_blocks_headline_has_every_hop(self):
        found = [{"kind": "modify", "packets": n, "where": where} for n, where in [(2, "fw>ids"), (3, "ids>exit")]]
        self.verdicts = [verdict(0, "tampered", findings=found)]
        self.visit("chain=web&block=1.0")
        self.see("#detail h2", "3 packets altered between ids and the exit; 2 packets altered between fw and ids")

    def test_H1218_the_pages_own_names_for_connections_can_be_searched_for(self):
        self.visit("chain=web")
        for proto in "112", "UDP":
            self.enter("find", f"{proto} 192.0.2.7:0 → 198.51.100.9:0 on VLAN 12")
            wait_for("the search", lambda: any(each.get("proto") == proto for each in self.searches))

    def test_H1219_a_search_that_was_made_in_a_stall_recovers(self):
        self.gap = {"freshness": BEHIND}
        self.visit("chain=web&find=192.0.2.7")
        wait_for("three lists", lambda: len(self.texts("#found .warn")) == 3)
        self.gap = {}
        wait_for("no warning", lambda: not self.texts("#found .warn"))


if __name__ == "__main__":
    unittest.main()
