// The view of all chains, with those that were tampered with first.

import {BEHIND_MS, getChains, grewSince, keepKnown, repeat, session} from './api.js';
import {byId, field, html, mount, note, pill, show} from './dom.js';
import {count, counted, moment, percent} from './format.js';
import {FreshnessBadge, isBehind, onFreshness} from './freshness.js';
import {listIncidents} from './incident_list.js';
import {IncidentSet} from './incident_set.js';
import {gapNotes, isWhole} from './proof.js';
import {Part, go, linkToChain, noteHarm, route, spanOf} from './route.js';
import {HEAVY_DROP_RATE, isLastingDoubt} from './words.js';

const POLL_MS = 400;
const PAGE = 20;

// In two minutes, this many packets are enough to carry their own proof, and timing should confirm this share of them.
const [BUSY_PACKETS, LEAST_COVERAGE] = [3000, 0.9];

/** How many of the period's newest incidents are read, in reads that keep the slighter from crowding out the graver.
 * @type {[Query, number][]} */
const READS = [
  [{type: 'tampering,blackout'}, 1000],
  [{type: 'drop', min_drop_rate: HEAVY_DROP_RATE}, 100],
  [{type: 'drop,coverage_lost,all_blocked'}, 100],
];

/** @typedef {{name: string, tone: Tone, text: string, sort?: string}} Standing */
/** @typedef {{chain: Chain, standing: Standing, time?: string, since?: string, hasGaps: boolean}} Entry */

/** The gravest first. Those with a `sort` hold if the chain has an incident of that sort in the period.
 * @satisfies {Record<string, Standing>} */
const STANDINGS = {
  tampered: {sort: 'tampering', name: 'Tampered', tone: 'bad', text: 'Altered, injected or rerouted'},
  blackout: {sort: 'blackout', name: 'Blackout', tone: 'bad', text: 'A function dropped all'},
  heavyLoss: {sort: 'heavy_drop', name: 'Heavy loss', tone: 'bad', text: 'Over 0.1% dropped or late'},
  slightLoss: {sort: 'drop', name: 'Slight loss', tone: 'warn', text: 'A few packets dropped or late'},
  allBlocked: {sort: 'all_blocked', name: 'All blocked', tone: 'warn', text: 'A scan, or a function at fault'},
  unchecked: {
    sort: 'contents_unknown',
    name: 'Gaps',
    tone: 'warn',
    text: 'Some of the time went unchecked',
  },
  unsorted: {
    sort: 'unsorted',
    name: 'Open to see',
    tone: 'warn',
    text: 'Has incidents from before an upgrade',
  },
  unconfirmed: {sort: 'lasting_doubt', name: 'Unconfirmed', tone: 'warn', text: 'Timing could not confirm some packets'},
  behind: {name: 'Behind', tone: 'warn', text: 'Its newest verdicts are not in'},
  congested: {sort: 'congestion', name: 'Congested', tone: 'plain', text: 'A full queue dropped packets'},
  switched: {sort: 'switched', name: 'Switched', tone: 'plain', text: 'Packets dropped, copied or led elsewhere, as a switch does'},
  intact: {sort: 'coverage_lost', name: 'No findings', tone: 'good', text: 'Partly unconfirmed'},
  clean: {name: 'No findings', tone: 'good', text: ''},
  idle: {name: 'Idle', tone: 'plain', text: ''},
};
/** @type {Standing[]} */
const ORDER = Object.values(STANDINGS);

/** @type {(incident: Incident) => string} */
function sortOf(incident) {
  const {type, chain_drop_rate: rate = 0, contents} = incident;
  if (type === 'drop' && rate >= HEAVY_DROP_RATE) return STANDINGS.heavyLoss.sort;
  if (contents === 'unknown') return STANDINGS.unchecked.sort;
  return isLastingDoubt(incident) ? STANDINGS.unconfirmed.sort : type;
}

/** @type {(chain: Chain, incidents: Incident[], from: number, stale: boolean) => Entry} */
function entryOf(chain, incidents, from, stale) {
  // `latest` stands in for incidents that were not read. A fast tagger must not keep them in the period.
  const lead = Math.max(0, Date.parse(chain.last_time ?? '') - (chain.grewAt ?? NaN)) || 0;
  /** @type {(time?: string) => boolean} */
  const within = (time = '') => Date.parse(time) - lead >= from;
  /** @type {(standing: Standing) => string | undefined} */
  const timeOf = ({sort = ''}) =>
    within(chain.latest?.[sort]) ? chain.latest?.[sort] : incidents.find((each) => sortOf(each) === sort)?.last_time;
  const {packets = 0, coverage} = chain.recent ?? {};
  /** @type {(standing: Standing) => boolean} */
  function holds(standing) {
    if (standing === STANDINGS.behind) return stale || chain.freshness.behind;
    const thin = packets >= BUSY_PACKETS && (coverage ?? 1) < LEAST_COVERAGE;
    return !!timeOf(standing) || (standing === STANDINGS.unconfirmed && thin);
  }
  const standing = ORDER.find(holds) ?? (grewSince(chain, from) ? STANDINGS.clean : STANDINGS.idle);
  const hasGaps = [STANDINGS.unchecked, STANDINGS.unsorted, STANDINGS.unconfirmed].some(holds);
  const time = timeOf(standing);
  const began = incidents.filter(({findings}) => findings).map(({first_time}) => first_time);
  return {chain, standing, time, since: [...began, standing.tone === 'good' ? undefined : time].sort()[0], hasGaps};
}

/** The chain was asked for `waited` milliseconds ago.
 * @type {(entry: Entry, waited: number) => HTMLElement} */
function chainRow({chain, standing, time, since}, waited) {
  const aged = isBehind() && !chain.removed && (chain.freshness.age_ms ?? 0) + waited > BEHIND_MS;
  const behind = standing === STANDINGS.behind || chain.freshness.behind || aged;
  const coverage = behind ? null : chain.recent?.coverage;
  return html(
    'a',
    {class: 'row chain', href: linkToChain(chain.name, chain.id, {harmed: route().from ? undefined : since}), 'data-key': chain.id},
    html('span', {}, pill(standing.tone, standing.name)),
    html(
      'span',
      {},
      html('strong', {}, chain.name),
      session.readsAll && html('span', {class: 'muted'}, ` of ${chain.tenant}`),
      chain.staged && html('span', {class: 'muted'}, ' (staged)'),
      chain.removed && html('span', {class: 'muted'}, ' (removed)'),
      standing.text && html('span', {class: 'muted detail'}, standing.text, time && ` · ${moment(time)}`),
    ),
    html(
      'span',
      {class: 'muted'},
      behind ? 'behind' : typeof coverage === 'number' && `${(chain.recent?.watched ?? 1) < 1 ? 'about ' : ''}${percent(coverage)} checked in full just now`,
    ),
  );
}

/** @type {(set: IncidentSet) => boolean} */
const isAwaited = ({loaded, failure}) => !loaded && !failure;

/** @type {(entries: Entry[], sets: IncidentSet[], span: Span, stale: boolean) => HTMLElement} */
function answer(entries, sets, span, stale) {
  /** @type {(...standings: Standing[]) => number} */
  const having = (...standings) => entries.filter(({standing}) => standings.includes(standing)).length;
  const harmed = having(STANDINGS.tampered, STANDINGS.blackout, STANDINGS.heavyLoss);
  const behind = stale || isBehind() || entries.some(({chain}) => chain.freshness.behind);
  if (harmed === 0 && !behind && sets.some(isAwaited)) return note('Waiting for the gateway…');
  const [grave, heavy, slight] = sets;
  const doubtful = behind || !isWhole(grave, heavy) || !slight.current || entries.some(({hasGaps}) => hasGaps);
  const all = counted(entries.length, 'chain');
  let [tone, title] = ['good', `No tampering on your ${all} in ${span.words}`];
  if (doubtful) [tone, title] = ['warn', `No tampering found in ${span.words}, but not all is known`];
  if (having(STANDINGS.slightLoss) > 0)
    [tone, title] = ['warn', `Only slight loss was found in ${span.words}${doubtful ? ', but not all is known' : ''}`];
  if (harmed > 0)
    [tone, title] = [
      'bad',
      `${count(harmed)} of ${all} ${harmed === 1 ? 'was' : 'were'} harmed in ${span.words}`,
    ];
  const groups = [...Map.groupBy(entries, ({standing}) => standing.name).values()];
  return html(
    'div',
    {class: `advice ${tone}`},
    html('h2', {}, title),
    html(
      'p',
      {class: 'tally'},
      groups.map((group) =>
        html('span', {}, html('strong', {}, count(group.length)), ` ${group[0].standing.name.toLowerCase()}`),
      ),
    ),
    harmed > 0 && html('p', {}, 'Open a chain to see where and when it happened, and what to do.'),
    behind && note('This answer is behind, so more may have happened.', ''),
    gapNotes(...sets),
  );
}

/** @type {(text: string) => string} */
const plain = (text) => text.normalize('NFKC').toLowerCase();

/** Runs until `stop`. Returns what to call when the route changes.
 * @type {(stop: AbortSignal) => () => void} */
export function openOverview(stop) {
  mount('overview');
  document.title = 'ChainWitness';
  const badge = new FreshnessBadge(stop);
  const [incidents, reads] = [new Part(stop), new Part(stop)];
  /** @type {IncidentSet[]} */
  let sets = [];
  let awaited = false;
  /** @type {Chain[] | undefined} */
  let chains;
  let [wanted, readAt, readTook] = [PAGE, -Infinity, 0];

  async function read() {
    const all = [];
    const known = new Map(chains?.map((chain) => [chain.id, chain]));
    const began = performance.now();
    let completeAt = Infinity;
    for (let page = {more: true, cursor: '0'}; page.more; ) {
      const askedAt = performance.now();
      const answer = await getChains({cursor: page.cursor, replaced: true}, stop);
      completeAt = Math.min(completeAt, askedAt - (answer.freshness.age_ms ?? Infinity));
      all.push(...answer.chains.map((chain) => keepKnown(chain, known.get(chain.id))));
      page = answer;
    }
    [chains, readAt, readTook] = [all, performance.now(), performance.now() - began];
    badge.completeAt = completeAt;
  }

  function showMore() {
    wanted += 5 * PAGE;
    draw();
    byId('chains').querySelectorAll('a')[wanted - 5 * PAGE]?.focus();
  }

  function draw() {
    const {type = 'serious'} = route();
    const span = spanOf({...route(), to: undefined});
    incidents.keep([span.query, type], (signal) => listIncidents({}, type, span, signal));
    if (!chains) return;
    const stale = performance.now() - readAt > BEHIND_MS + 2 * readTook;
    reads.keep([span.query], (signal) => {
      sets = READS.map(([query, size]) => new IncidentSet(query, span, size, signal, () => awaited && draw()));
    });
    awaited = sets.some(isAwaited);
    const found = Map.groupBy(
      sets.flatMap((set) => set.incidents),
      ({chain_id}) => chain_id,
    );
    const entries = chains
      .map((chain) => entryOf(chain, found.get(chain.id) ?? [], span.from(), stale && !chain.removed))
      .filter(({chain, standing}) => !chain.removed || standing !== STANDINGS.idle);
    entries.sort((a, b) => ORDER.indexOf(a.standing) - ORDER.indexOf(b.standing) || a.chain.id - b.chain.id);
    if (!awaited && !route().from) noteHarm(entries.map(({since}) => since).sort()[0]);
    show(byId('answer'), entries.length > 0 ? answer(entries, sets, span, stale) : note('You have no chains yet.'));

    const words = plain(field('chain-filter').value).split(/\s+/);
    const listed = entries.filter(({chain: {name, tenant}}) => {
      const text = plain(session.readsAll ? `${name} ${tenant}` : name);
      return words.every((word) => text.includes(word));
    });
    show(
      byId('chains'),
      listed.slice(0, wanted).map((entry) => chainRow(entry, performance.now() - readAt + readTook)),
      listed.length === 0 && entries.length > 0 && note('No chain has that in its name.'),
      listed.length > wanted &&
        html(
          'div',
          {class: 'more'},
          note(`${count(wanted)} of ${count(listed.length)} are shown.`),
          html('button', {onclick: showMore}, 'Show more'),
        ),
    );
  }

  repeat(stop, POLL_MS, read, (failure) => {
    if (failure && !chains)
      show(byId('answer'), note(`Cannot read your chains: ${failure}. Trying again…`, 'warn'));
    draw();
  });
  onFreshness(draw, stop);
  const timer = setInterval(() => performance.now() - readAt > 2 * POLL_MS && draw(), POLL_MS);
  stop.addEventListener('abort', () => clearInterval(timer));
  field('chain-filter').addEventListener('input', () =>
    go({filter: field('chain-filter').value || undefined}, true),
  );

  return () => {
    const {filter = ''} = route();
    if (document.activeElement !== field('chain-filter')) field('chain-filter').value = filter;
    draw();
  };
}
