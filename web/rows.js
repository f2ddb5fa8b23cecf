// One line of a list, for an incident or a block.

import {html, pill} from './dom.js';
import {connection, count, counted, flowName, isOpenEnded, moment} from './format.js';
import {linkHere, linkToChain, route} from './route.js';
import {TONES, aboutIncident, aboutVerdict, finding, summed, victim} from './words.js';

const MOST_NAMED = 2;

/** @type {Record<Incident['type'], string>} */
export const TYPES = {
  tampering: 'Tampering',
  drop: 'Loss',
  congestion: 'Congestion',
  switched: 'Switched',
  blackout: 'Blackout',
  all_blocked: 'All blocked',
  coverage_lost: 'Not verified',
  stalled: 'Stalled',
  settings_changed: 'Settings',
};

/** @type {(items: string[], separator: string) => string} */
function someOf(items, separator) {
  const all = [...new Set(items)];
  const rest = all.length > MOST_NAMED ? ` and ${count(all.length - MOST_NAMED)} more` : '';
  return all.slice(0, MOST_NAMED).join(separator) + rest;
}

/** A finding with no connection stands for any number of them.
 * @type {(findings: Finding[]) => string} */
function victims(findings) {
  const named = [...new Set(findings.flatMap((found) => connection(found) ?? []))];
  if (named.length === 0 || findings.every(connection)) return someOf(findings.map(victim), ', ');
  return `${named.slice(0, MOST_NAMED).join(', ')} and others`;
}

/** @type {(href: string, time: string, badge: HTMLElement, title: Child, detail: string) => HTMLElement} */
const row = (href, time, badge, title, detail) =>
  html(
    'a',
    {class: 'row', href},
    html('span', {class: 'when'}, badge, html('time', {datetime: time}, moment(time))),
    html('span', {}, title, detail && html('span', {class: 'muted detail'}, detail)),
  );

/** @type {(acknowledgement: IncidentNote) => string} */
const acknowledgedAt = ({seen_packets: seen = 0, packets_since: since}) =>
  since ? `Acknowledged at ${count(seen)}; ${count(since)} more since` : 'Acknowledged';

/** One that `hasLeft` its list is no longer kept up to date.
 * @type {(incident: Incident, hasLeft: boolean) => HTMLElement} */
export function incidentRow(incident, hasLeft) {
  const {id, type, chain, chain_id, findings, packets} = incident;
  const {tone, title} = aboutIncident(incident);
  const onChain = route().chain !== undefined;
  const target = type === 'settings_changed' ? {type} : {incident: id};
  const line = row(
    onChain ? linkHere({...target, block: undefined}) : linkToChain(chain, chain_id, target),
    incident.last_time,
    pill(tone, TYPES[type]),
    [
      !onChain && html('strong', {}, `${chain}${incident.tenant ? ` of ${incident.tenant}` : ''}: `),
      findings ? someOf(summed(findings).map(finding), '; ') : title,
      incident.acknowledged && [' ', pill('plain', acknowledgedAt(incident.acknowledged))],
      hasLeft && [' ', pill('plain', 'No longer in this list')],
    ],
    findings ? victims(findings) : packets ? counted(packets, 'packet') : '',
  );
  line.dataset.key = id;
  return line;
}

/** A block is named by the cursor that begins at it.
 * @type {(verdict: Verdict) => string} */
export const linkToBlock = ({cursor, sequence}) => linkHere({block: `${cursor.split('.')[0]}.${sequence}`});

/** `findings` are those of its findings that the reader asked about.
 * @type {(verdict: Verdict, findings?: Finding[]) => HTMLElement} */
export function verdictRow(verdict, findings = verdict.findings) {
  const extent = isOpenEnded(verdict) ? 'a gap in the record' : `block ${count(verdict.block)}`;
  const line = row(
    linkToBlock(verdict),
    verdict.last_time,
    pill(TONES[verdict.verdict], verdict.verdict),
    findings.length > 0 ? someOf(summed(findings).map(finding), '; ') : aboutVerdict(verdict).title,
    `${findings.length > 0 ? victims(findings) : flowName(verdict)}, ${extent}`,
  );
  line.dataset.key = verdict.cursor;
  return line;
}
