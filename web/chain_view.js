// Everything that the page shows of the chosen chain.

import {BEHIND_MS, follow, get, getOfChain} from './api.js';
import {describeBlock, plotTiming} from './block.js';
import {byId, html, note, pill, show} from './dom.js';
import {count, finding, flowName, moment, percent, reason} from './format.js';
import {drawPath} from './path.js';
import {Timeline} from './timeline.js';

const CONNECTING_MS = 1000;
const FIRST_VERDICTS = 2000;
const REDRAW_MS = 250;
const LISTED = 50;
const TAMPERING_MS = 5000;

function row(time, tone, text, onclick) {
  const cells = [
    html('time', {datetime: time, title: time}, moment(time)),
    pill(tone),
    html('span', {}, text),
  ];
  return onclick ? html('button', {class: 'row', onclick}, cells) : html('div', {class: 'row'}, cells);
}

function figures({recent, total}) {
  if (!recent) return [];
  const figure = (value, name, tone = '') => html('div', {class: tone}, html('b', {}, value), note(name));
  return [
    figure(percent(recent.coverage), 'of recent packets covered'),
    figure(count(total.packets), 'packets judged'),
    figure(count(total.tampered), 'in tampered blocks', total.tampered > 0 ? 'tampered' : ''),
    figure(count(total.unverifiable), 'unverifiable'),
  ];
}

export class ChainView {
  #chain;
  #stop = new AbortController();
  #timeline = new Timeline();
  #completeAt = -Infinity;
  #openedAt = performance.now();
  #chosen;
  #changed = true;
  #searches = 0;
  #searched = {incidents: [], at: -Infinity};
  #lapse;
  #timer = setInterval(() => this.#redraw(), REDRAW_MS);

  constructor(chain) {
    this.#chain = chain;
    byId('chain-name').textContent = chain.name;
    for (const id of ['figures', 'incidents', 'found']) show(byId(id));
    show(byId('path'), drawPath(chain, []));
    show(byId('block'), note('Choose a block in the timeline, an incident or a search result.'));
    const add = (verdict) => {
      this.#timeline.add(verdict);
      this.#changed = true;
    };
    follow(chain, FIRST_VERDICTS, this.#stop.signal, add, (at) => {
      this.#completeAt = at;
      this.#drawFreshness();
    });
    this.#redraw();
  }

  close() {
    this.#stop.abort();
    clearInterval(this.#timer);
    clearTimeout(this.#lapse);
  }

  get #closed() {
    return this.#stop.signal.aborted;
  }

  // The age keeps counting when nothing is heard, so a lost gateway shows as behind by itself.
  #drawFreshness() {
    if (this.#closed) return;
    const age = performance.now() - this.#completeAt;
    clearTimeout(this.#lapse);
    if (age <= BEHIND_MS) this.#lapse = setTimeout(() => this.#drawFreshness(), BEHIND_MS - age + 1);
    const seconds = (age / 1000).toFixed(1);
    const badge = byId('freshness');
    const connecting = age === Infinity && performance.now() - this.#openedAt < CONNECTING_MS;
    badge.className = connecting ? 'pill' : `pill ${age > BEHIND_MS ? 'behind' : 'clean'}`;
    const unknown = connecting ? 'Connecting…' : 'Behind: verdicts may be missing';
    badge.textContent =
      age === Infinity
        ? unknown
        : `${age > BEHIND_MS ? 'Behind: complete only' : 'Current: complete'} up to ${seconds} s ago`;
  }

  #redraw() {
    this.#drawFreshness();
    if (!this.#changed) return;
    this.#changed = false;
    byId('timeline').replaceChildren(
      ...this.#timeline.draw(this.#chosen, (verdict) => this.#choose(verdict)),
    );
  }

  // `listed` is the chain as the list has it, unless the list's filter hides it.
  async refresh(listed) {
    const {tenant, name} = this.#chain;
    const chain =
      listed ??
      (await get('chains', {tenant, name_contains: name})).chains.find((found) => found.name === name);
    if (this.#closed) return;
    show(byId('figures'), figures(chain));
    const type = byId('incident-type').value;
    const [{incidents, freshness}, tampering] = await Promise.all([
      this.#incidents(type),
      this.#tampering(),
    ]);
    if (this.#closed) return;
    const marked = new Map([...tampering, ...incidents].map((incident) => [incident.id, incident]));
    show(byId('path'), drawPath(chain, [...marked.values()]));
    const rows = incidents
      .toReversed()
      .map((incident) =>
        row(
          incident.last_time,
          incident.type,
          incident.summary,
          incident.blocks && (() => this.#chooseAt(incident.id)),
        ),
      );
    if (freshness.behind) rows.unshift(note('This list is behind, so incidents may be missing.', 'error'));
    show(byId('incidents'), rows.length > 0 ? rows : note('None.'));
  }

  #incidents(type) {
    const {tenant, name} = this.#chain;
    return get('incidents', {tenant, chain: name, last: LISTED, ...(type && {type})});
  }

  // Ordinary loss soon pushes the rest out of the latest incidents, and must not take their marks away.
  async #tampering() {
    if (performance.now() - this.#searched.at > TAMPERING_MS) {
      this.#searched = {...(await this.#incidents('tampering')), at: performance.now()};
    }
    return this.#searched.incidents;
  }

  // An incident's id is also the cursor of its first verdict.
  async #chooseAt(cursor) {
    try {
      const {verdicts, expired} = await getOfChain(this.#chain, 'verdicts', {cursor, limit: 1});
      if (expired) throw new Error('That block has expired.');
      if (!this.#closed) this.#choose(verdicts[0]);
    } catch (error) {
      if (!this.#closed) show(byId('block'), note(error.message, 'error'));
    }
  }

  async #choose(verdict) {
    this.#chosen = verdict;
    this.#changed = true;
    show(byId('block'), describeBlock(verdict));
    const plots = await getOfChain(this.#chain, `verdicts/${verdict.sequence}/timing`).then(
      (timing) => plotTiming(timing, verdict),
      (error) => [html('h3', {}, 'Timing'), note(`No plot: ${error.message}.`)],
    );
    if (!this.#closed && this.#chosen === verdict) show(byId('block'), describeBlock(verdict), plots);
  }

  // With all five fields it is a look-up, which also covers pooled connections. With fewer it is a filter.
  async search(fields) {
    const given = Object.fromEntries(
      Object.entries(fields)
        .map(([name, value]) => [name, value.trim()])
        .filter(([, value]) => value),
    );
    const whole = Object.keys(given).length === Object.keys(fields).length;
    const search = ++this.#searches;
    const results = await getOfChain(this.#chain, whole ? 'connection' : 'verdicts', {
      ...given,
      last: LISTED,
    }).then(
      (answer) => this.#results(answer, whole),
      (error) => [note(error.message, 'error')],
    );
    if (!this.#closed && search === this.#searches) byId('found').replaceChildren(...results);
  }

  #results(answer, whole) {
    const line = (verdict) => {
      const detail =
        verdict.findings.slice(0, 2).map(finding).join('; ') || (verdict.reason && reason(verdict));
      return row(
        verdict.last_time,
        verdict.verdict,
        `${flowName(verdict)}, block ${count(verdict.block)}${detail ? `: ${detail}` : ''}`,
        () => this.#choose(verdict),
      );
    };
    const named = answer.findings ?? [];
    const others = answer.verdicts.filter(({sequence}) =>
      named.every((verdict) => verdict.sequence !== sequence),
    );
    return [
      answer.freshness.behind && note('These results are behind, so verdicts may be missing.', 'error'),
      whole &&
        note(
          named.length > 0
            ? 'Blocks with a finding that names this connection come first.'
            : 'No finding names this connection.',
        ),
      answer.pooled &&
        note(
          'It had no flow of its own, so the other verdicts are those of the pool that would have carried it.',
        ),
      !whole &&
        note('A pooled connection shows only where a finding names it. Fill in every field to look one up.'),
      answer.verdicts.length === 0 &&
        note(
          answer.earlier ? 'No recent verdict matches; older ones were not searched.' : 'No verdict matches.',
        ),
      ...named.toReversed().map(line),
      ...others.toReversed().map(line),
    ].filter(Boolean);
  }
}
