// A chain's answer for the chosen time: whether its traffic was touched, where and when.

import {byId, html, note, show} from './dom.js';
import {counted, moment, percent} from './format.js';
import {drawHistory} from './history.js';
import {IncidentSet} from './incident_set.js';
import {drawPath} from './path.js';
import {linkHere} from './route.js';
import {aboutFindings, aboutIncident, adviceBox, deed, gravest} from './words.js';

// Each type is read apart, so that a flood of one cannot hide another.
const MOST_OF_A_TYPE = 1000;
const REDRAW_MS = 1000;
const BRIEF_MS = 5000;

/** @type {(incident: Incident) => boolean} */
const isLasting = ({first_time, last_time}) => Date.parse(last_time) - Date.parse(first_time) > BRIEF_MS;

/** @type {(incident: Incident, span: Span) => HTMLElement} */
const newest = ({id, last_time}, span) =>
  html(
    'p',
    {},
    `In ${span.words}, most recently at ${moment(last_time)}. `,
    html('a', {href: linkHere({incident: id, block: undefined})}, 'See that incident'),
  );

/** @type {(incidents: Incident[], span: Span, cutShort: boolean) => HTMLElement} */
function harm(incidents, span, cutShort) {
  const dropRate = Math.max(...incidents.map(({chain_drop_rate = 0}) => chain_drop_rate));
  const all = incidents.flatMap(({findings = []}) => findings);
  const [advice, worst] = [aboutFindings(all, dropRate), deed(gravest(all))];
  const title = `${cutShort ? 'At least ' : ''}${advice.title}`;
  const example = incidents.find(({findings}) => findings?.some((found) => deed(found) === worst));
  return adviceBox({...advice, title}, newest(example ?? incidents[0], span));
}

/** @type {(chain: Chain, span: Span, unverified: Incident[]) => HTMLElement} */
function noHarm({last_time = ''}, span, unverified) {
  if (unverified.length === 0 && !(Date.parse(last_time) >= span.from())) {
    return adviceBox({tone: 'plain', title: `No packets in ${span.words}`, meaning: '', action: ''});
  }
  const quiet =
    unverified.length > 0 &&
    ' In quiet or noisy moments only the checkpoints’ records show this; timing did not confirm it.';
  return adviceBox({
    tone: 'good',
    title: `No tampering in ${span.words}`,
    meaning: `No packet was dropped, altered, injected or sent around a function, beyond what the chain’s settings allow.${quiet || ''}`,
    action: '',
  });
}

/** @type {(chain: Chain) => string} */
function lately({recent, last_time, freshness}) {
  if (!recent || freshness.behind) return '';
  if (recent.coverage !== null) {
    return `${percent(recent.coverage)} of ${counted(recent.packets, 'packet')} were checked in full in the last two minutes.`;
  }
  return last_time ? `Idle. Its last verdict is of ${moment(last_time)}.` : 'It has carried no packets.';
}

/** Runs until `stop`. `latest` gives the chain as last read.
 * @type {(latest: () => Chain, span: Span, stop: AbortSignal) => void} */
export function summarize(latest, span, stop) {
  const {id, name} = latest();
  const sets = ['tampering', 'blackout', 'drop', 'coverage_lost'].map(
    (type) => new IncidentSet({chain: name, chain_id: id, type}, span, MOST_OF_A_TYPE, stop, drawSoon),
  );
  let drawn = false;
  function drawSoon() {
    if (!drawn && sets.every(({loaded}) => loaded)) draw();
  }

  function draw() {
    const chain = latest();
    drawn = sets.every(({loaded}) => loaded);
    const [tampering, blackouts, drops, unverified] = sets.map(({incidents}) => incidents);
    const [fewTampering, fewBlackouts, fewDrops, fewUnverified] = sets.map(
      ({earlier}) => earlier !== undefined,
    );
    const doubt =
      unverified.find(({contents}) => contents === 'unknown') ??
      unverified.find((incident) => aboutIncident(incident).tone === 'warn' && isLasting(incident));
    const current = sets.every((set) => set.current);
    const cutShort = fewTampering || fewBlackouts || fewDrops;
    const found = [
      ...[...Map.groupBy(tampering, ({findings = []}) => gravest(findings).kind)]
        .sort(([a], [b]) => a.localeCompare(b))
        .map(([, ofAKind]) => harm(ofAKind, span, fewTampering)),
      blackouts.length > 0 && adviceBox(aboutIncident(blackouts[0]), newest(blackouts[0], span)),
      drops.length > 0 && harm(drops, span, fewDrops),
      doubt && adviceBox(aboutIncident(doubt), newest(doubt, span)),
    ].filter(Boolean);
    const known = current && !cutShort && !fewUnverified;
    show(
      byId('answer'),
      found,
      found.length === 0 && known && noHarm(chain, span, unverified),
      found.length === 0 &&
        current &&
        !known &&
        note('Nothing was found in the newest incidents. Choose a shorter time for a full answer.'),
      !current &&
        note(
          drawn ? 'This answer is behind, so more may have happened.' : 'Waiting for the gateway…',
          drawn ? 'warn' : 'muted',
        ),
      sets.some(({expired}) => expired) && note('The oldest records have been erased by retention.'),
    );
    show(byId('lately'), lately(chain));
    show(byId('path'), drawPath(chain, [...tampering, ...blackouts, ...drops], cutShort));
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

  const timer = setInterval(draw, REDRAW_MS);
  stop.addEventListener('abort', () => clearInterval(timer));
  draw();
}
