// The view of one chain.

import {follow, getChains, repeat} from './api.js';
import {hideDetail, showDetail} from './detail.js';
import {byId, field, html, mount, note, show} from './dom.js';
import {FreshnessBadge} from './freshness.js';
import {listIncidents} from './incident_list.js';
import {Part, go, link, route, spanOf} from './route.js';
import {search} from './search.js';
import {summarize} from './summary.js';
import {Timeline} from './timeline.js';

const POLL_MS = 500;
const FIRST_VERDICTS = 2000;
const REDRAW_MS = 250;

/** As a datetime-local field takes it.
 * @type {(time?: string) => string} */
function localTime(time = '') {
  const date = new Date(time);
  if (Number.isNaN(date.getTime())) return '';
  return new Date(date.getTime() - date.getTimezoneOffset() * 60e3).toISOString().slice(0, 19);
}

/** @type {(id: string) => string | undefined} */
const timeIn = (id) => (field(id).value ? new Date(field(id).value).toISOString() : undefined);

/** @type {(chain: Chain, stop: AbortSignal) => void} */
function followVerdicts(chain, stop) {
  const badge = new FreshnessBadge(stop);
  const timeline = new Timeline(byId('timeline'));
  follow(chain, FIRST_VERDICTS, stop, (verdict) => timeline.add(verdict), (at) => (badge.completeAt = at));
  const draw = () => {
    timeline.draw(badge.current);
    show(byId('timeline-state'), timeline.paused && 'Paused while you choose');
  };
  const timer = setInterval(draw, REDRAW_MS);
  stop.addEventListener('abort', () => clearInterval(timer));
  draw();
}

/** Runs until `stop`. Returns what to call when the route changes.
 * @type {(tenant: string | undefined, name: string, stop: AbortSignal) => () => void} */
export function openChain(tenant, name, stop) {
  mount('chain-view');
  document.title = `${name} · ChainWitness`;
  byId('chain-name').textContent = name;
  byId('zone').textContent = `Times are in ${Intl.DateTimeFormat().resolvedOptions().timeZone}.`;
  stop.addEventListener('abort', hideDetail);

  const [stream, summary, incidents, found, detail] = Array.from({length: 5}, () => new Part(stop));
  /** @type {Chain | undefined} */
  let chain;
  let [searches, replaced, matching] = [0, false, -1];

  // Every part depends on the chain's id, since its name may pass to another chain.
  function update() {
    const at = route();
    byId('back').setAttribute('href', link({period: at.period}));
    byId('chain-body').hidden = !chain;
    if (!chain) return;
    const known = chain;
    const span = spanOf(at);
    const time = [known.id, span.query];
    stream.keep([known.id], (signal) => followVerdicts(known, signal));
    summary.keep(time, (signal) => {
      [field('from').value, field('to').value] = [localTime(at.from), localTime(at.to)];
      summarize(() => chain ?? known, span, signal);
    });
    incidents.keep([time, at.type], (signal) =>
      listIncidents({tenant: known.tenant, chain: name}, at.type ?? 'all', span, signal),
    );
    found.keep([time, at.find, at.verdict, searches], (signal) => {
      [field('find').value, field('verdict').value] = [at.find ?? '', at.verdict ?? ''];
      search(known, at, span, signal);
      if (at.find !== undefined && !at.block && !at.incident) setTimeout(() => byId('search')?.scrollIntoView({block: 'start'}));
    });
    detail.keep([known.id, at.block, at.incident], (signal) => showDetail(known, at, signal));
  }

  async function read() {
    const {chains} = await getChains({tenant, name}, stop);
    matching = chains.length;
    replaced ||= chain !== undefined && matching === 1 && chains[0].id !== chain.id;
    if (matching === 1) chain = chains[0];
  }

  repeat(stop, POLL_MS, read, (failure) => {
    show(
      byId('chain-notice'),
      failure && note(`Cannot read this chain: ${failure}. Trying again…`, 'warn'),
      matching === 0 && note('You have no chain of this name.', 'warn'),
      matching > 1 && note('Several tenants have a chain of this name. Choose it from the list.', 'warn'),
      chain?.removed && html('p', {class: 'advice plain'}, 'This chain has been removed. Its verdicts are kept.'),
      replaced && html('p', {class: 'advice plain'}, 'The chain was removed while you watched, and a new one took its name. This is the new one.'),
    );
    update();
  });

  byId('search').addEventListener('submit', (event) => {
    event.preventDefault();
    const asked = {find: field('find').value.trim(), verdict: field('verdict').value || undefined};
    if (asked.find !== route().find || asked.verdict !== route().verdict) return go(asked);
    ++searches;
    update();
  });
  byId('range').addEventListener('submit', (event) => {
    event.preventDefault();
    go({from: timeIn('from'), to: timeIn('to')});
  });
  return update;
}
