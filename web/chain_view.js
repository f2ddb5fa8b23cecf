// The view of one chain.

import {follow, getChains, keepKnown, now, repeat, session} from './api.js';
import {hideDetail, showDetail} from './detail.js';
import {byId, field, html, mount, note, show} from './dom.js';
import {FreshnessBadge} from './freshness.js';
import {listIncidents} from './incident_list.js';
import {showReport} from './report.js';
import {Part, go, link, linkToChain, route, spanOf} from './route.js';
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

/** @type {(latest: () => Chain, stop: AbortSignal) => void} */
function followVerdicts(latest, stop) {
  const badge = new FreshnessBadge(stop);
  const timeline = new Timeline(byId('timeline'));
  follow(
    latest(),
    FIRST_VERDICTS,
    stop,
    (verdict) => timeline.add(verdict),
    (at) => (badge.completeAt = at),
  );
  const draw = () => {
    badge.removed = latest().removed;
    timeline.draw(badge.current);
    show(byId('timeline-state'), timeline.paused && 'Paused while you choose');
  };
  const timer = setInterval(draw, REDRAW_MS);
  stop.addEventListener('abort', () => clearInterval(timer));
  draw();
}

/** Runs until `stop`. Without an id it is of the newest chain of that name. Returns what to call when the route changes.
 * @type {(name: string, id: string | undefined, stop: AbortSignal) => () => void} */
export function openChain(name, id, stop) {
  mount('chain-view');
  document.title = `${name} · ChainWitness`;
  byId('chain-name').textContent = name;
  byId('zone').textContent = `Times are in ${Intl.DateTimeFormat().resolvedOptions().timeZone}.`;
  stop.addEventListener('abort', hideDetail);

  const [stream, summary, incidents, found, report, detail] = Array.from({length: 6}, () => new Part(stop));
  /** @type {Chain | undefined} */
  let chain;
  /** @type {Chain[] | undefined} */
  let namesakes;
  let [searches, reports] = [0, 0];

  function update() {
    const at = route();
    byId('back').setAttribute('href', link({period: at.period, from: at.to ? undefined : at.from, reach: at.reach}));
    byId('chain-body').hidden = !chain;
    if (!chain) return;
    const known = chain;
    const span = spanOf(at);
    const time = span.query;
    stream.keep([], (signal) => followVerdicts(() => chain ?? known, signal));
    summary.keep([time], (signal) => {
      [field('from').value, field('to').value] = [localTime(at.from), localTime(at.to)];
      summarize(() => chain ?? known, span, signal);
    });
    incidents.keep([time, at.type], (signal) =>
      listIncidents({chain: name, chain_id: known.id}, at.type ?? 'all', span, signal),
    );
    found.keep([time, at.find, at.verdict, searches], (signal) => {
      [field('find').value, field('verdict').value] = [at.find ?? '', at.verdict ?? ''];
      search(known, at, span, signal);
      if (at.find !== undefined && !at.block && !at.incident)
        setTimeout(() => byId('search')?.scrollIntoView({block: 'start'}));
    });
    report.keep([at.month, reports], (signal) => {
      field('month').value = at.month ?? new Date(now()).toISOString().slice(0, 7);
      showReport(known, at.month, signal);
    });
    detail.keep([at.block, at.incident], (signal) => showDetail(known, at, signal));
  }

  // The view stays with one chain, even when its name passes to another.
  async function read() {
    const wanted = chain?.id ?? (id === undefined ? undefined : Number(id));
    const before = wanted !== undefined && wanted > 0 ? wanted - 1 : 0;
    let answer = await getChains({name, replaced: true, cursor: before}, stop);
    while (wanted === undefined && answer.more)
      answer = await getChains({name, replaced: true, cursor: answer.cursor}, stop);
    namesakes = answer.chains;
    const read = wanted === undefined ? namesakes.at(-1) : namesakes.find((each) => each.id === wanted);
    if (read) chain = keepKnown(read, chain);
  }

  repeat(stop, POLL_MS, read, (failure) => {
    const heir = namesakes?.findLast((each) => chain && each.tenant === chain.tenant && each.id > chain.id);
    show(
      byId('chain-name'),
      name,
      session.readsAll && chain && html('span', {class: 'muted'}, ` of ${chain.tenant}`),
    );
    show(
      byId('chain-notice'),
      failure && note(`Cannot read this chain: ${failure}. Trying again…`, 'warn'),
      namesakes && !chain && note('You have no such chain.', 'warn'),
      chain?.staged && note('This chain is staged. Its tenant will never see these verdicts.', 'warn'),
      chain?.removed &&
        html(
          'div',
          {class: 'advice warn'},
          html('h2', {}, 'This chain has been removed'),
          html(
            'p',
            {},
            'What follows is its history. ',
            heir && html('a', {href: linkToChain(name, heir.id)}, 'Open the new chain of this name.'),
          ),
        ),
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
  byId('report-form').addEventListener('submit', (event) => {
    event.preventDefault();
    if (field('month').value !== route().month) return go({month: field('month').value});
    ++reports;
    update();
  });
  byId('range').addEventListener('submit', (event) => {
    event.preventDefault();
    go({from: timeIn('from'), to: timeIn('to'), reach: undefined});
  });
  return update;
}
