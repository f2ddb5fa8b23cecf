"""What the web page claims in Chromium, given answers that a check writes."""

import itertools
import time
import unittest
from typing import Any, Iterator

from browser import Browser
from scripted_gateway import BEHIND, CURRENT, Gateway, ago, incident, page, status, verdict
from waiting import wait_for

CALL = {"proto": "UDP", "src_ip": "192.0.2.7", "src_port": 5060, "dest_ip": "198.51.100.9", "dest_port": 53}
WHOLE_CALL = "udp 192.0.2.7:5060 > 198.51.100.9:53"
HARMED = "[data-outcomes=tampered]"


def chain(number: int, name: str, tenant: str = "acme") -> Any:
    functions = [{"name": name, "may_drop": False, "may_send": False} for name in ("fw", "ids")]
    known = {"last_time": ago(1), "latest": {}, "freshness": CURRENT, "settings_version": 1}
    return {"id": number, "name": name, "tenant": tenant, "functions": functions, "removed": False} | known


def statuses() -> Iterator[Any]:
    for turn in range(10_000):
        yield status(elapsed_ms=turn * 200)
        time.sleep(0.2)


class Scripted(Browser):
    """A token is its tenant's name. Times and addresses filter nothing."""

    def setUp(self) -> None:
        self.chains = [chain(1, "web"), chain(2, "shop", "zeta")]
        self.incidents: list[Any] = []
        self.verdicts: list[Any] = []
        self.gap: Any = {}
        self.days_later = 0
        self.incidents_take = 0.0
        self.streams = 0
        self.withdrawn = {"mistyped"}
        self.stalled = False
        self.searches: list[Any] = []
        self.url = Gateway(self, self.answer).url
        super().setUp()
        self.resize(1440, 1330)
        self.enter("token", "acme")
        self.see("#chains a")

    def answer(self, path: str, query: dict[str, str], token: str) -> Any:
        if token in self.withdrawn:
            return 401, "unknown token"
        if self.stalled:
            return 503, "the ledger does not answer"
        own = [each for each in self.chains if token in (each["tenant"], "operator")]
        if path == "chains":
            own = [each for each in own if each["id"] > int(query.get("cursor", 0))]
            own = [each for each in own if each["name"] == query.get("name", each["name"])]
            place = {"cursor": str(own[:1000][-1]["id"] if own else 0), "more": len(own) > 1000}
            now = ago(-86400 * self.days_later)
            return page(chains=own[:1000], time=now, all_tenants=token == "operator", may_acknowledge=True, **place)
        if path == "incidents":
            time.sleep(self.incidents_take)
            found = [each for each in self.incidents if each["type"] in query.get("type", each["type"])]
            return page(incidents=found if token == "acme" else [], **self.gap)
        if "follow" in query:
            self.streams += 1
            return itertools.takewhile(lambda _: not self.stalled, statuses())
        if path.endswith("timing"):
            return 404, "forgotten"
        self.searches.append({name: value for name, value in query.items() if name in [*CALL, "ip", "port"]})
        found = [each for each in self.verdicts if each["verdict"] in query.get("verdict", each["verdict"])]
        found = [each for each in found if each["sequence"] >= int(query.get("cursor", "1.0")[2:])]
        if "pool" in query or path.endswith("connection"):
            found = [each for each in found if each["flow"].endswith("-0") == ("pool" in query)]
        if len(found) > (limit := int(query.get("limit", len(found)))) and "cursor" in query:
            return page(verdicts=found[:limit], cursor=found[limit - 1]["cursor"], more=True)
        return page(verdicts=found, cursor=f"1.{len(self.verdicts)}", **self.gap)

    def all_shown(self) -> str:
        script = "return [location.href, document.title, document.body.innerText].join()"
        return str(self.browser.execute_script(script))


class Claims(Scripted):
    def test_signing_out_ends_the_history_and_pages_that_the_browser_kept(self) -> None:
        self.incidents = [incident(1)]
        self.visit("chain=web&find=203.0.113.9")
        self.see("#incidents a")
        self.browser.execute_script("addEventListener('pageshow', (event) => (window.kept = event.persisted))")
        self.browser.get(f"{self.url}/icon.svg")
        self.visit("chain=web&find=203.0.113.9")
        self.see("#incidents a")
        self.browser.execute_script("location.hash = 'chain=web'")
        self.press("#sign-out")
        self.enter("token", "zeta")
        self.see("#chains a", "shop")
        for steps in (-1, -2):
            self.browser.execute_script("history.go(arguments[0])", steps)
            wait_for("an earlier entry", lambda: steps == -1 or self.browser.execute_script("return window.kept"))
            time.sleep(0.5)
            self.see("#chains a", "shop")
            self.assertNotRegex(self.all_shown(), r"web|203\.0\.113\.9|altered")

    def test_a_withdrawn_token_ends_the_visit_and_a_mistyped_one_does_not(self) -> None:
        self.visit("chain=web&find=203.0.113.9")
        self.see(HARMED, "No finding")
        self.withdrawn.add("acme")
        self.see("#sign-in-error", "not valid any more")
        self.assertNotRegex(self.all_shown(), r"web|203\.0\.113\.9")
        self.visit("chain=shop")
        self.enter("token", "mistyped")
        self.see("#sign-in-error", "not valid.")
        self.enter("token", "zeta")
        self.see("#chain-name", "shop")

    def test_an_open_search_lists_every_block_or_says_that_there_are_more(self) -> None:
        self.visit("chain=web&find=192.0.2.7")
        self.see(HARMED, "No finding")
        findings = [{"kind": "modify", "packets": 1, "where": "fw>ids"} | CALL]
        self.verdicts = [verdict(number, "tampered", findings=findings) for number in range(230)]
        for listed in (100, 200):
            self.see(HARMED, f"{listed} blocks so far")
            self.assertNotIn("That is all", self.texts(HARMED)[0])
            self.press(f"{HARMED} button", "Show newer")
        self.see(HARMED, "That is all: 230 blocks")

    def test_congestion_is_shown_below_an_unexplained_drop_and_a_staged_chain_says_so(self) -> None:
        counted = [{"kind": "drop", "packets": 900, "where": "fw>ids", "congestion": True}]
        self.incidents = [incident(1, "drop", type="congestion", findings=counted), incident(2, "drop")]
        self.chains[0]["staged"] = True
        self.visit("chain=web")
        self.see("#answer", "by congestion")
        self.assertRegex(self.texts("#answer")[0], r"(?s)1 packet dropped.*900 packets dropped[^\n]* by congestion")
        self.see("#chain-notice", "staged")

    def test_from_and_to_name_the_sides_in_any_order(self) -> None:
        self.visit("chain=web")
        a, b = CALL["src_ip"], CALL["dest_ip"]
        for text, reading, asked in [
            (f"port 5060 from {a}", f"from {a} with port 5060 at either end", {"src_ip": a, "port": "5060"}),
            (f"to {b} from {a}", f"any traffic from {a} to {b}.", {"src_ip": a, "dest_ip": b}),
            (f"from {b}", f"any traffic from {b}.", {"src_ip": b}),
            ("udp to port 53", "UDP traffic to port 53.", {"proto": "UDP", "dest_port": "53"}),
            (f"{b} from {a} port 7", f"from {a} port 7 to {b}.", {"src_ip": a, "src_port": "7", "dest_ip": b}),
            (f"5060 {a}", f"with {a} and port 5060 at either end", {"ip": a, "port": "5060"}),
            (f"{a}->{b}:53", f"from {a} to {b} port 53.", {"src_ip": a, "dest_ip": b, "dest_port": "53"}),
        ]:
            self.enter("find", text)
            self.see("#found", reading)
            wait_for(f"the query of {text}", lambda: asked in self.searches)
        for text in ("from 192.0.2.7 from 192.0.2.8", "192.0.2.7 to"):
            self.enter("find", text)
            self.see("#found", "Cannot search")

    def test_a_block_and_its_incident_explain_every_kind_alike(self) -> None:
        findings = [{"kind": "drop", "packets": 1, "where": "fw>ids"}, {"kind": "reroute", "packets": 1, "where": "fw"}]
        self.verdicts = [verdict(0, "tampered", findings=findings)]
        self.incidents = [incident(1, findings=findings, chain_drop_rate=0.00001, start="1.0")]
        advice = []
        for place, title in (("block=1.0", "A block"), ("incident=1.1", "An incident")):
            self.visit(f"chain=web&{place}")
            self.see("#detail-title", title)
            self.see("#detail-body .advice", "or it had blocked them")
            advice.append([text for text in self.texts("#detail-body .advice p") if "What to do" in text])
        self.assertEqual(len(advice[0]), 2)
        self.assertEqual(advice[0], advice[1])
        self.picture("two-kinds")

    def test_a_link_to_all_chains_shows_its_harm_later_too(self) -> None:
        self.chains[0]["latest"] = {"tampering": ago(60)}
        self.visit("period=5m")
        wait_for("the harm's time in the address", lambda: "harmed=" in self.browser.current_url)
        address = self.browser.current_url
        self.browser.switch_to.new_window("tab")
        self.days_later = 1
        self.browser.get(address)
        self.enter("token", "acme")
        self.see("#answer h2", "1 of 1 chain was harmed in the time from")

    def test_a_stall_shows_however_far_the_page_is_scrolled(self) -> None:
        self.resize(1000, 500)
        self.visit("chain=web&find=192.0.2.7")
        self.see(HARMED, "No finding")
        self.stalled = True
        self.see(HARMED, "These results are behind")
        self.see("#freshness", "Behind")
        script = "return [scrollY, document.getElementById('freshness').getBoundingClientRect().top]"
        scrolled, top = self.browser.execute_script(script)
        self.assertTrue(scrolled > 200 and 0 < top < 500, (scrolled, top))
        self.picture("stalled")

    def test_a_jammed_chain_is_not_green(self) -> None:
        jam = {"type": "coverage_lost", "reason": "timing_noise", "contents": "intact", "findings": None}
        thin = {"packets": 9000, "tampered": 0, "unverifiable": 8838, "coverage": 0.018}
        for incidents, recent in (([incident(1, first_time=ago(90), **jam)], None), ([], thin), ([], None)):
            self.incidents, self.chains[0]["recent"] = incidents, recent
            self.browser.refresh()
            self.see("#chains a", "Unconfirmed" if incidents or recent else "No findings")
            self.see("#answer .advice.warn" if incidents or recent else "#answer .advice.good")

    def test_a_search_does_not_clear_a_connection_that_went_unnamed(self) -> None:
        findings = [{"kind": "modify", "packets": 1, "where": "fw>ids"} | CALL | {"src_ip": "192.0.2.8"}]
        self.verdicts = [verdict(0, "tampered", findings=findings + [{"kind": "modify", "packets": 44, "where": "fw"}])]
        self.visit("chain=web")
        self.enter("find", WHOLE_CALL)
        self.see(f"{HARMED} a", "44 packets altered")
        self.see(HARMED, "may be among them")
        self.picture("unnamed")

    def test_a_search_does_not_clear_a_connection_whose_fragment_was_harmed(self) -> None:
        fragment = {"kind": "modify", "packets": 1, "where": "fw>ids"} | CALL | {"src_port": 0, "dest_port": 0}
        self.verdicts = [verdict(0, "tampered", findings=[fragment])]
        self.visit("chain=web&find=192.0.2.7:5060")
        self.see(f"{HARMED} a", "1 packet altered")
        self.see(HARMED, "IP fragments")
        self.picture("fragments")

    def test_a_search_shows_the_pool_beside_a_connections_own_flow(self) -> None:
        unknown = {"reason": "tap_blind", "contents": "unknown"}
        self.verdicts = [verdict(0, "unverifiable", **unknown), verdict(1, flow="00c0ffee00c0ffee-2", **CALL)]
        self.visit("chain=web")
        self.enter("find", WHOLE_CALL)
        self.see("#found a", "Untouched")
        self.see("#found a", "was not recording")

    def test_a_search_shows_tampering_that_comes_later(self) -> None:
        self.visit("chain=web&find=192.0.2.7")
        self.see(HARMED, "No finding names it")
        self.verdicts = [verdict(0, "tampered", findings=[{"kind": "inject", "packets": 1, "where": "fw"} | CALL])]
        self.see(f"{HARMED} a", "injected")
        self.see("[data-outcomes^=clean]", "as of")

    def test_an_address_and_port_are_of_one_end(self) -> None:
        own = {"flow": "00c0ffee00c0ffee-2"} | CALL
        self.verdicts = [verdict(0, **own), verdict(1, **own | {"src_port": 53, "dest_port": 9})]
        self.visit("chain=web&find=192.0.2.7:53")
        self.see("[data-outcomes^=clean]", "That is all: 1 block")
        self.see("#found a", "192.0.2.7:53 ")

    def test_an_outage_removes_no_finding(self) -> None:
        self.chains[0]["latest"] = {"tampering": ago(60)}
        self.see("#answer h2", "1 of 1 chain was harmed")
        self.chains[0] = {name: self.chains[0][name] for name in ("id", "name", "tenant", "functions", "removed")} | {
            "freshness": BEHIND
        }
        self.see("#chains a", "behind")
        self.assertIn("was harmed", self.texts("#answer h2")[0])
        self.picture("outage")

    def test_a_link_that_showed_harm_shows_it_later_too(self) -> None:
        self.incidents = [incident(1)]
        self.visit("chain=web&period=5m")
        self.see("#answer h2", "1 packet altered")
        address = self.browser.current_url
        self.enter("find", "53")
        self.see(HARMED, "No finding")
        self.browser.refresh()
        self.see("#answer", "In the last 5 minutes")
        self.browser.switch_to.new_window("tab")
        self.days_later = 1
        self.browser.get(address)
        self.enter("token", "acme")
        self.see("#answer", "In the time from")
        self.assertIn("1 packet altered", self.texts("#answer h2")[0])

    def test_set_times_are_green_only_if_packets_were_checked_in_them(self) -> None:
        self.visit("chain=web&from=2020-01-02T00:00:00Z&to=2020-01-01T00:00:00Z")
        self.see("#answer h2", "No packets in the time from Jan 1")
        self.verdicts = [verdict(0)]
        self.see("#answer .good h2", "No tampering")

    def test_a_slight_loss_hides_no_gap(self) -> None:
        self.chains[0]["latest"] = {"drop": ago(60), "contents_unknown": ago(30)}
        self.see("#answer h2", "Only slight loss was found in the last hour, but not all is known")

    def test_an_answer_that_was_long_on_its_way_is_not_green(self) -> None:
        self.verdicts = [verdict(0)]
        self.incidents_take = 2.5
        self.visit("chain=web")
        for _ in range(80):
            self.assertEqual(self.texts("#answer .good"), [])
            time.sleep(0.1)
        self.incidents_take = 0
        self.see("#answer .good h2", "No tampering")

    def test_a_slow_read_costs_the_page_no_stream(self) -> None:
        self.incidents_take = 1.5
        self.visit("chain=web")
        self.see("#freshness", "Current")
        time.sleep(6)
        self.assertLessEqual(self.streams, 3)  # A stall of this machine may cost it one.

    def test_a_sixth_stream_leaves_the_page_a_connection(self) -> None:
        for other in range(5):
            self.browser.execute_script(
                "fetch(`v1/other?follow=${arguments[0]}`, {headers: {Authorization: 'Bearer acme'}})"
                ".then((stream) => stream.text())",
                other,
            )
        self.visit("chain=web")
        self.see("#freshness", "Current")
        time.sleep(1)
        self.incidents = [incident(1)]
        self.see("#answer h2", "1 packet altered")
        self.see("#freshness", "Current")

    def test_a_stream_is_renewed_before_the_clocks_drift_apart(self) -> None:
        self.visit("chain=web")
        self.see("#freshness", "Current")
        streams = self.streams
        self.browser.execute_script("let now = performance.now.bind(performance); performance.now = () => now() + 4e5")
        time.sleep(3)
        self.see("#freshness", "Current")
        self.assertGreater(self.streams, streams)

    def test_an_erased_or_lost_time_is_not_green(self) -> None:
        for gap, words in [("expired", "erased"), ("lost", "restore")]:
            self.gap = {gap: True}
            self.visit(f"chain=web&find=53&period={'1h' if gap == 'lost' else '5m'}")
            for part in ("#answer", "#incidents", HARMED):
                self.see(part, words)
                self.assertNotRegex(self.texts(part)[0], "No tampering|None|No finding|That is all")
        self.picture("lost")

    def test_counts_that_reach_outside_the_time_say_so_and_every_hop_is_told(self) -> None:
        self.incidents = [incident(1, first_time=ago(600)), incident(2, where="ids>exit")]
        self.visit(f"chain=web&from={ago(100)}")
        self.see("#answer h2", "Up to 1 packet altered between")
        self.assertRegex(self.texts("#answer h2")[0], "(?=.*fw and ids)(?=.*ids and the exit)")
        self.see("#path .bad", "up to 1 altered")
        self.picture("hops")

    def test_a_blocked_block_was_not_seen_by_every_function(self) -> None:
        self.verdicts = [verdict(0, policy_drops=30, dropped_by="fw")]
        self.visit("chain=web&block=1.0")
        self.see("#detail dl")
        self.assertRegex(self.texts("#detail .advice")[0], "^Blocked by policy")

    def test_a_period_holds_what_a_slow_tagger_dated(self) -> None:
        self.chains[0] |= {"last_time": ago(7201), "idle_ms": 1000, "latest": {"tampering": ago(7260)}}
        self.incidents = [incident(1, first_time=ago(7260), last_time=ago(7260))]
        self.see("#answer h2", "was harmed")
        self.press("#chains a")
        self.see("#answer h2", "1 packet altered")

    def test_what_the_gateway_puts_in_a_period_is_shown_whatever_its_date(self) -> None:
        self.incidents = [incident(1, first_time=ago(7260), last_time=ago(7260))]
        self.visit("chain=web")
        self.see("#answer h2", "1 packet altered")

    def test_an_incident_leaves_the_view_only_when_the_gateway_says(self) -> None:
        self.incidents = [incident(1)]
        self.verdicts = [verdict(0)]
        self.visit("chain=web")
        self.see("#answer h2", "1 packet altered")
        self.days_later = 1
        self.chains[0]["last_time"] = ago(-86400)
        time.sleep(8)
        self.see("#answer h2", "1 packet altered")
        self.incidents = []
        self.see("#answer .good h2", "No tampering")

    def test_an_incident_leaves_the_view_while_answers_are_behind(self) -> None:
        self.incidents = [incident(1)]
        self.visit("chain=web")
        self.see("#answer h2", "1 packet altered")
        self.gap = {"freshness": BEHIND}
        self.days_later = 1
        self.chains[0]["last_time"] = ago(-86400)
        self.incidents = []
        time.sleep(15)
        self.assertNotIn("1 packet altered", self.all_shown())

    def test_the_overview_ranks_a_chain_by_what_the_gateway_puts_in_the_period(self) -> None:
        self.see("#answer .good h2", "No tampering")
        for number, (standing, members) in enumerate(
            [
                ("Gaps", {"type": "coverage_lost", "reason": "tap_blind", "contents": "unknown"}),
                ("Slight loss", {"kind": "drop", "chain_drop_rate": 0.0001}),
                ("Heavy loss", {"kind": "drop", "chain_drop_rate": 0.1}),
                ("Tampered", {}),
            ]
        ):
            self.incidents.append(incident(number, first_time=ago(7260), last_time=ago(7260), **members))
            self.see("#chains a", standing)
            self.assertEqual(self.texts("#answer .good"), [])
        self.see("#answer h2", "was harmed")

    def test_the_operator_finds_a_chain_among_a_thousand_of_its_name(self) -> None:
        self.chains = [chain(number, "web", f"t{number}") for number in range(1, 1003)]
        self.press("#sign-out")
        self.enter("token", "operator")
        self.visit("chain=web&id=1001")
        self.see("#chain-name", "of t1001")


if __name__ == "__main__":
    unittest.main()
