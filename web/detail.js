// The panel that shows one incident or one block in full.

import {acknowledgementForm} from './acknowledgement.js';
import {BEHIND_MS, causeOf, getIncidents, getTiming, getVerdicts, repeat} from './api.js';
import {byId, html, note, pill, show} from './dom.js';
import {connection, count, counted, flowName, isOpenEnded, stretch} from './format.js';
import {isBehind, onFreshness} from './freshness.js';
import {plotTiming} from './plots.js';
import {go, linkHere} from './route.js';
import {TYPES, verdictRow} from './rows.js';
import {PAGE, verdictList} from './verdict_list.js';
import {TONES, aboutEachKind, aboutIncident, aboutVerdict, adviceBox, findingInFull, victim} from './words.js';

const POLL_MS = 700;
const REDRAW_MS = 250;

const panel = /** @type {HTMLDialogElement} */ (byId('detail'));
const close = () => go({incident: undefined, block: undefined}, true);
byId('close-detail').addEventListener('click', close);
panel.addEventListener('cancel', close);
panel.addEventListener('click', ({target}) => target === panel && close());

/** @type {(name: string, value: Child) => Child} */
const fact = (name, value) => value && [html('dt', {}, name), html('dd', {}, value)];

/** @type {(found: Finding) => Child} */
const findingFact = (found) =>
  fact('Found', [
    findingInFull(found),
    html(
      'a',
      {
        class: 'detail',
        href:
          found.src_ip &&
          linkHere({find: connection({...found, vlan: undefined}), incident: undefined, block: undefined}),
      },
      victim(found),
    ),
  ]);

/** @type {(chain: Chain, cursor: string, stop: AbortSignal) => Promise<Child>} */
async function describeBlock(chain, cursor, stop) {
  const {verdicts, expired} = await getVerdicts(chain, 'verdicts', {cursor, limit: 1}, stop);
  const [verdict] = verdicts;
  if (expired) throw new Error('retention has erased it');
  if (!cursor.endsWith(`.${verdict?.sequence}`)) throw new Error('there is no such block');

  const plots = html('div', {class: 'stack'}, note('Waiting for the gateway…'));
  if (verdict.carried_by_neighbour) {
    show(plots, note('No plot: the timing is that of another chain’s packets.'));
  } else {
    getTiming(chain, verdict, stop).then(
      (timing) => show(plots, plotTiming(timing, verdict)),
      (error) => show(plots, note(`No plot: ${causeOf(error)}. The verdict stands without one.`)),
    );
  }
  const [first, last] = verdict.range;
  const dropper = verdict.dropped_by ? `, most or all by ${verdict.dropped_by}` : '';
  return [
    (verdict.verdict === 'tampered' ? aboutEachKind(verdict.findings) : [aboutVerdict(verdict)]).map((each) => adviceBox(each)),
    html(
      'dl',
      {},
      fact('Verdict', [
        pill(TONES[verdict.verdict], verdict.verdict),
        verdict.reason && html('code', {}, verdict.reason),
      ]),
      fact('When', verdict.dates_unknown ? 'unknown, since a clock went back' : stretch(verdict.first_time, verdict.last_time)),
      fact('Traffic', flowName(verdict)),
      isOpenEnded(verdict)
        ? fact('Stands for', `every ${verdict.dates_unknown ? 'later block of that log' : 'block of that time'} with no verdict of its own`)
        : fact('Block', `number ${count(verdict.block)}, of ${counted(verdict.packets, 'packet')}`),
      last !== null &&
        last > first &&
        fact('Range', `What was found may lie in any of blocks ${count(first)} to ${count(last)}.`),
      verdict.policy_drops > 0 &&
        fact('By policy', `${counted(verdict.policy_drops, 'packet')} dropped${dropper}`),
      verdict.policy_sends > 0 && fact('By policy', `${counted(verdict.policy_sends, 'packet')} sent`),
      !!verdict.trailers && fact('By policy', `${counted(verdict.trailers, 'packet')} given a trailer`),
      !!verdict.link_talk && fact('Not checked', `${counted(verdict.link_talk, 'frame')} of the links' own talk`),
      !!verdict.policy_changes && fact('By policy', `${counted(verdict.policy_changes, 'packet')} changed`),
      !!verdict.carried_by_neighbour &&
        fact('Carried by', 'another chain with the same entry and exit'),
      verdict.findings.map(findingFact),
    ),
    html('details', {}, html('summary', {}, 'How the timing was checked'), plots),
  ];
}

/** @type {(incident: Incident, verdict: Verdict) => boolean} */
function isPartOf({type, reason, where, findings = []}, verdict) {
  if (type === 'coverage_lost') return verdict.reason === reason && verdict.where === where;
  if (type === 'blackout' || type === 'all_blocked') return verdict.packets > 0;
  return verdict.findings.some((its) =>
    findings.some((found) => found.kind === its.kind && [its.where, 'other places'].includes(found.where)),
  );
}

/** @type {(chain: Chain, id: string, stop: AbortSignal) => Promise<Incident>} */
async function findIncident(chain, id, stop) {
  for (let before = /** @type {string | undefined} */ (undefined); ; ) {
    const {incidents, earlier, freshness} = await getIncidents(
      {chain: chain.name, chain_id: chain.id, id, last: 1, before},
      stop,
    );
    if (incidents.length > 0) return incidents[0];
    if (earlier === undefined) throw new Error('there is no such incident, or retention has erased it');
    if (earlier === before && freshness.behind) throw new Error('the ledger does not answer');
    before = earlier;
  }
}

/** @type {(incident: Incident) => Child} */
function incidentFacts(incident) {
  const {type, blocks = 0, packets = 0, findings = []} = incident;
  const advice = aboutIncident(incident);
  return [
    (findings.length > 0 ? aboutEachKind(findings, incident.chain_drop_rate) : [advice]).map((each) => adviceBox(each)),
    html(
      'dl',
      {},
      fact('Kind', [pill(advice.tone, TYPES[type]), incident.reason && html('code', {}, incident.reason)]),
      fact('Severity', incident.severity),
      fact('When', stretch(incident.first_time, incident.last_time)),
      incident.open_ended
        ? fact('Extent', 'every block of that time with no verdict of its own')
        : fact('Extent', `${counted(blocks, 'block')} of ${counted(packets, 'packet')} in all`),
      findings.map(findingFact),
    ),
  ];
}

/** @type {(chain: Chain, incident: Incident, stop: AbortSignal) => HTMLElement} */
function blocksOf(chain, incident, stop) {
  const {type, start, end, flow} = incident;
  const verdict = {tampering: 'tampered', drop: 'tampered', congestion: 'tampered', switched: 'tampered', coverage_lost: 'unverifiable'}[
    /** @type {'drop'} */ (type)
  ];
  return verdictList(
    {
      read: (cursor = start) =>
        getVerdicts(chain, 'verdicts', {cursor, before: end, flow, verdict, limit: PAGE}, stop),
      next: ({more, cursor}) => (more ? cursor : undefined),
      rows: ({verdicts}) => verdicts.filter((each) => isPartOf(incident, each)).map((each) => verdictRow(each)),
      none: type === 'stalled' ? 'It has none' : 'None is left',
      more: 'Show later',
    },
    stop,
  );
}

/** It keeps itself up to date, or says that it is behind: the panel hides the badge.
 * @type {(chain: Chain, id: string, stop: AbortSignal) => Promise<Child>} */
async function describeIncident(chain, id, stop) {
  let askedAt = performance.now();
  let incident = await findIncident(chain, id, stop);
  let listedEnd = incident.end;
  const [facts, newer] = [html('div', {class: 'stack'}), html('div')];
  const blocks = html('div', {}, blocksOf(chain, incident, stop));
  const form = acknowledgementForm((saved) => take(saved, performance.now()), stop);

  function listAnew() {
    listedEnd = incident.end;
    blocks.replaceChildren(blocksOf(chain, incident, stop));
    draw();
  }

  function draw() {
    const behind = isBehind() || performance.now() - askedAt > BEHIND_MS;
    show(facts, behind && note('Behind: this incident may have changed since.', 'warn pinned'), incidentFacts(incident));
    show(newer, listedEnd !== incident.end && html('button', {onclick: listAnew}, 'It has newer blocks: list again'));
    form.draw(incident);
  }

  /** @type {(read: Incident, at: number) => void} */
  function take(read, at) {
    if (at > askedAt) [incident, askedAt] = [read, at];
    draw();
  }

  async function refresh() {
    const at = performance.now();
    take(await findIncident(chain, id, stop), at);
  }

  draw();
  repeat(stop, POLL_MS, refresh, () => {});
  onFreshness(draw, stop);
  const timer = setInterval(draw, REDRAW_MS);
  stop.addEventListener('abort', () => clearInterval(timer));
  return [facts, form.box, html('h3', {}, 'Its blocks, oldest first'), blocks, newer];
}

/** Shows the route's block or incident, if it has one, until `stop`.
 * @type {(chain: Chain, at: Route, stop: AbortSignal) => Promise<void>} */
export async function showDetail(chain, {block, incident}, stop) {
  const body = byId('detail-body');
  if (!block && !incident) return hideDetail();
  byId('detail-title').textContent = `${block ? 'A block of' : 'An incident on'} ${chain.name}`;
  body.replaceChildren(note('Waiting for the gateway…'));
  if (panel.open) byId('close-detail').focus();
  else panel.showModal();
  const content = await (
    block ? describeBlock(chain, block, stop) : describeIncident(chain, incident ?? '', stop)
  ).catch((error) => [
    note(`Cannot show it: ${causeOf(error)}.`, 'warn'),
    html('button', {onclick: () => showDetail(chain, {block, incident}, stop)}, 'Try again'),
  ]);
  if (stop.aborted) return;
  const back = block && incident && html('a', {href: linkHere({block: undefined})}, '← Back to the incident');
  body.replaceChildren(html('div', {class: 'stack'}, back, content));
}

export function hideDetail() {
  panel.close();
  byId('detail-title').replaceChildren();
  byId('detail-body').replaceChildren();
}
