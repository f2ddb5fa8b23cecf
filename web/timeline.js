// The last half minute of verdicts, with a row for each of a few flows. Tampered flows get rows first.

import {html, inUse, note, show} from './dom.js';
import {clock, count, flowName, isPool, moment} from './format.js';
import {linkToBlock} from './rows.js';
import {TONES} from './words.js';

const SPAN_MS = 30_000;
const ROWS = 6;
const MOST_FLOWS = 2_000;
const MOST_BLOCKS = 400; // Of one flow.
const URGENCY = {clean: 0, unverifiable: 1, tampered: 2};

/** @typedef {{verdict: Verdict, from: number, to: number}} Block */

/** The timeline is one stop for the Tab key. Arrows move within it.
 * @type {(event: KeyboardEvent) => void} */
function moveFocus(event) {
  const block = /** @type {HTMLElement} */ (event.target);
  const rows = [.../** @type {HTMLElement} */ (event.currentTarget).querySelectorAll('.blocks')];
  /** @type {(step: number) => Element | undefined} */
  const inRow = (step) =>
    [...(rows[rows.findIndex((row) => row.contains(block)) + step]?.querySelectorAll('a') ?? [])].sort(
      (a, b) => Math.abs(a.offsetLeft - block.offsetLeft) - Math.abs(b.offsetLeft - block.offsetLeft),
    )[0];
  const next = {
    ArrowLeft: block.previousElementSibling,
    ArrowRight: block.nextElementSibling,
    ArrowUp: inRow(-1),
    ArrowDown: inRow(1),
  }[event.key];
  if (!(next instanceof HTMLElement)) return;
  event.preventDefault();
  for (const other of rows.flatMap((row) => [...row.querySelectorAll('a')]))
    other.tabIndex = other === next ? 0 : -1;
  next.focus();
}

export class Timeline {
  /** @type {Map<string, Block[]>} */
  #flows = new Map();
  #end = 0;
  #changed = false;
  #element;

  /** @param {HTMLElement} element */
  constructor(element) {
    this.#element = element;
    element.onkeydown = moveFocus;
  }

  /** @param {Verdict} verdict */
  add(verdict) {
    const block = {verdict, from: Date.parse(verdict.first_time), to: Date.parse(verdict.last_time)};
    // A long way back means that the tagger's clock has stepped.
    this.#end = block.to < this.#end - SPAN_MS ? block.to : Math.max(this.#end, block.to);
    this.#changed = true;
    const blocks = this.#flows.get(verdict.flow) ?? [];
    if (blocks.length === 0 && this.#flows.size >= MOST_FLOWS * (verdict.verdict === 'tampered' ? 2 : 1))
      return;
    this.#flows.set(verdict.flow, blocks);
    if (blocks.push(block) > MOST_BLOCKS) blocks.shift();
  }

  // It stands still while the user is choosing a block.
  get paused() {
    return (
      this.#element.querySelector('a') !== null &&
      (inUse(this.#element) || !!document.querySelector('dialog[open]'))
    );
  }

  /** Only a chain that is current is known to have no verdicts.
   * @param {boolean} current */
  draw(current) {
    const rows = this.#rows();
    if (rows.length === 0) {
      const none = 'No verdicts. A chain that carries no packets has none.';
      return show(this.#element, note(current ? none : 'Waiting for verdicts…'));
    }
    if (this.paused || !this.#changed) return;
    this.#changed = false;
    const others = this.#flows.size - rows.length;
    const times = [SPAN_MS, SPAN_MS / 2].map((ago) => clock(this.#end - ago));
    show(
      this.#element,
      html(
        'div',
        {class: 'tracks'},
        rows.map((blocks, i) => this.#drawRow(blocks, i === 0)),
        html(
          'div',
          {class: 'axis'},
          [...times, moment(this.#end)].map((time) => html('span', {}, time)),
        ),
      ),
      others > 0 &&
        note(`And ${count(others)}${this.#flows.size >= MOST_FLOWS ? ' or more' : ''} other flows.`),
    );
  }

  #rows() {
    for (const [flow, blocks] of this.#flows) {
      const kept = blocks.filter(({to}) => to > this.#end - SPAN_MS && to <= this.#end);
      kept.length > 0 ? this.#flows.set(flow, kept) : this.#flows.delete(flow);
    }
    /** @type {(blocks: Block[]) => number} */
    const rank = (blocks) =>
      isPool(blocks[0].verdict) ? 3 : Math.max(...blocks.map(({verdict}) => URGENCY[verdict.verdict]));
    return [...this.#flows.values()]
      .map((blocks) => ({blocks, rank: rank(blocks)}))
      .sort((a, b) => b.rank - a.rank)
      .slice(0, ROWS)
      .map(({blocks}) => blocks);
  }

  /** @param {Block[]} blocks @param {boolean} takesFocus */
  #drawRow(blocks, takesFocus) {
    const name = flowName(blocks[blocks.length - 1].verdict);
    /** @type {(time: number) => number} */
    const x = (time) => Math.max(0, 100 - ((this.#end - time) / SPAN_MS) * 100);
    const links = blocks.map(({verdict, from, to}, i) =>
      html('a', {
        class: TONES[verdict.verdict],
        style: `right: ${(100 - x(to)).toFixed(2)}%; width: ${(x(to) - x(from)).toFixed(2)}%;`,
        href: linkToBlock(verdict),
        title: `${verdict.verdict}, ${moment(to)}, ${name}`,
        tabindex: takesFocus && i === blocks.length - 1 ? 0 : -1,
        'data-key': verdict.sequence,
      }),
    );
    return [html('span', {class: 'label', title: name}, name), html('div', {class: 'blocks'}, links)];
  }
}
