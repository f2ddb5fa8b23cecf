// A chain's answer for the chosen time: whether its traffic was touched, where and when.

import {getVerdicts, grewSince, repeat} from './api.js';
import {byId, html, note, show} from './dom.js';
import {moment} from './format.js';
import {isBehind, onFreshness} from './freshness.js';
import {drawHistory} from './history.js';
import {IncidentSet} from './incident_set.js';
import {drawPath} from './path.js';
import {gapNotes, isWhole} from './proof.js';
import {linkHere, noteHarm, route} from './route.js';
import {aboutFindings, aboutIncident, adviceBox, bothShares, checkedInFull, finding, isLastingDoubt, summed} from './words.js';

// Each type is read apart, so that a flood of one cannot hide another.
const MOST_OF_A_TYPE = 1000;
const REDRAW_MS = 500;

/** @type {Kind[]} */
const KINDS = ['inject', 'modify', 'reroute'];

/** @type {(incident: Incident, span: Span) => HTMLElement} */
const newest = ({id, last_time}, span) =>
  html(
    'p',
    {},
    `In ${span.words}, most recently at ${moment(last_time)}. `,
    html('a', {href: linkHere({incident: id, block: undefined})}, 'See that incident'),
  );

/** An incident is counted whole, though it may reach outside the time. A list that is cut short counts too few.
 * @type {(incidents: Incident[], span: Span, cutShort: boolean) => string} */
function boundOf(incidents, span, cutShort) {
  const overhangs = incidents.some(
    ({first_time, last_time}) =>
      Date.parse(first_time) < span.from() || Date.parse(last_time) > span.to(),
  );
  if (overhangs) return cutShort ? 'About ' : 'Up to ';
  return cutShort ? 'At least ' : '';
}

/** Of one kind, at every place where it was found.
 * @type {(kind: Kind, all: Incident[], span: Span, cutShort: boolean) => Child} */
function harm(kind, all, span, cutShort) {
  const incidents = all.filter(({findings}) => findings?.some((found) => found.kind === kind));
  if (incidents.length === 0) return null;
  const dropRate = Math.max(...incidents.map(({chain_drop_rate = 0}) => chain_drop_rate));
  const findings = incidents.flatMap(({findings = []}) => findings).filter((found) => found.kind === kind);
  const places = summed(findings).sort((a, b) => b.packets - a.packets);
  const bound = boundOf(incidents, span, cutShort);
  const title = places.map((found, i) => `${i === 0 ? bound : bound.toLowerCase()}${finding(found)}`).join('; ');
  return adviceBox({...aboutFindings(findings, dropRate), title}, newest(incidents[0], span));
}

/** Learns whether any block of a time that has an end was clean. Until it knows, `found` is undefined.
 * @type {(chain: Chain, span: Span, stop: AbortSignal) => Progress & {found?: boolean}} */
function lookForPackets(chain, span, stop) {
  /** @type {Progress & {found?: boolean}} */
  const search = {current: true, cutShort: false, expired: false, lost: false};
  /** @type {string | undefined} */
  let before;
  async function look() {
    if (search.found) return;
    const query = {...span.query, verdict: 'clean', last: 1, before};
    const {verdicts, earlier, expired} = await getVerdicts(chain, 'verdicts', query, stop);
    before = earlier;
    search.expired = expired && verdicts.length === 0;
    if (verdicts.length > 0 || earlier === undefined) search.found = verdicts.length > 0;
  }
  repeat(stop, REDRAW_MS, look, () => {});
  return search;
}

/** @type {(carried: boolean, span: Span, unverified: Incident[]) => HTMLElement} */
function noHarm(carried, span, unverified) {
  if (unverified.length === 0 && !carried) {
    return adviceBox({tone: 'plain', title: `No packets in ${span.words}`, meaning: '', action: ''});
  }
  const quiet =
    unverified.length > 0 &&
    ' For some packets only the checkpoints’ records show this; timing did not confirm it.';
  return adviceBox({
    tone: 'good',
    title: `No tampering in ${span.words}`,
    meaning: `No packet was dropped, altered, injected or sent around a function, beyond what the chain’s settings allow.${quiet || ''}`,
    action: '',
  });
}

/** @type {(chain: Chain) => string} */
function lately({recent, last_time, freshness}) {
  if (!recent || freshness.behind || isBehind()) return '';
  if (recent.packets > 0) {
    return `${checkedInFull(recent)} in the last one to two minutes. ${bothShares(recent)}`;
  }
  return last_time ? `Idle. Its last verdict is of ${moment(last_time)}.` : 'It has carried no packets.';
}

/** Runs until `stop`. `latest` gives the chain as last read.
 * @type {(latest: () => Chain, span: Span, stop: AbortSignal) => void} */
export function summarize(latest, span, stop) {
  const {id, name} = latest();
  const sets = ['tampering', 'blackout', 'drop', 'coverage_lost', 'congestion', 'switched', 'all_blocked'].map(
    (type) => new IncidentSet({chain: name, chain_id: id, type}, span, MOST_OF_A_TYPE, stop, drawSoon),
  );
  const packets = span.to() < Infinity ? lookForPackets(latest(), span, stop) : undefined;
  let drawn = false;
  function drawSoon() {
    if (!drawn && sets.every(({loaded}) => loaded)) draw();
  }

  function draw() {
    const chain = latest();
    drawn = sets.every(({loaded}) => loaded);
    const [tampering, blackouts, drops, unverified, congestion, switched, allBlocked] = sets.map(({incidents}) => incidents);
    const [fewTampering, fewBlackouts, fewDrops, fewUnverified, fewCongested, fewSwitched] = sets.map(({cutShort}) => cutShort);
    const doubt =
      unverified.find(({contents}) => contents === 'unknown') ??
      unverified.find(isLastingDoubt);
    const current = !isBehind() && sets.every((set) => set.current);
    const cutShort = fewTampering || fewBlackouts || fewDrops;
    const harmed = [...tampering, ...blackouts, ...drops];
    const found = [
      ...KINDS.map((kind) => harm(kind, tampering, span, fewTampering)),
      blackouts.length > 0 && adviceBox(aboutIncident(blackouts[0]), newest(blackouts[0], span)),
      harm('drop', [...drops, ...tampering], span, fewDrops),
      doubt && adviceBox(aboutIncident(doubt), newest(doubt, span)),
      allBlocked.length > 0 && adviceBox(aboutIncident(allBlocked[0]), newest(allBlocked[0], span)),
      harm('drop', congestion, span, fewCongested),
      harm('reroute', switched, span, fewSwitched),
      harm('drop', switched, span, fewSwitched),
      harm('inject', switched, span, fewSwitched),
    ].filter(Boolean);
    const carried = packets ? packets.found : grewSince(chain, span.from());
    const reads = packets ? [...sets, packets] : sets;
    const whole = isWhole(...reads);
    show(
      byId('answer'),
      found,
      found.length === 0 && whole && (carried === undefined ? note('Searching…') : noHarm(carried, span, unverified)),
      found.length === 0 &&
        current &&
        !whole &&
        note('Nothing was found in what could be read. Choose a shorter time for a full answer.'),
      !current &&
        note(
          drawn ? 'This answer is behind, so more may have happened.' : 'Waiting for the gateway…',
          drawn ? 'warn' : 'muted',
        ),
      gapNotes(...reads),
    );
    const oldest = [...harmed, ...(doubt ? [doubt] : [])].map(({first_time}) => first_time).sort()[0];
    if (drawn && !route().from && !route().to) noteHarm(oldest);
    show(byId('lately'), lately(chain));
    show(byId('path'), drawPath(chain, harmed, boundOf(harmed, span, cutShort)));
    const partly = cutShort ? ', from its newest incidents only' : '';
    show(
      byId('path-period'),
      drawn ? `Packets harmed in ${span.words}${partly}` : 'Waiting for the gateway…',
    );
    /** @type {import('./history.js').Track[]} */
    const tracks = [
      {
        name: 'Altered, injected, rerouted',
        tone: 'bad',
        incidents: tampering,
        cutShort: fewTampering || !drawn,
      },
      {
        name: 'Lost or blacked out',
        tone: 'bad',
        incidents: [...drops, ...blackouts],
        cutShort: fewDrops || fewBlackouts || !drawn,
      },
      {name: 'Not verified', tone: 'warn', incidents: unverified, cutShort: fewUnverified || !drawn},
    ];
    show(byId('history'), drawHistory(tracks, span));
  }

  onFreshness(draw, stop);
  const timer = setInterval(draw, REDRAW_MS);
  stop.addEventListener('abort', () => clearInterval(timer));
  draw();
}
