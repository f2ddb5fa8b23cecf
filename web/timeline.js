// The last half minute of verdicts, with a row for each of a few flows. Tampered flows get rows first.

import {note, svg} from './dom.js';
import {clock, flowName, moment, shorten} from './format.js';

const SPAN_MS = 30_000;
const MARK_MS = 5_000;
const ROWS = 8;
const MOST_FLOWS = 2_000;
const MOST_BLOCKS = 400; // Of one flow.
const [WIDTH, LABELS, ROW, AXIS] = [1100, 320, 20, 22];
const URGENCY = {clean: 0, unverifiable: 1, tampered: 2};

export class Timeline {
  #flows = new Map();
  #end = 0;

  add(verdict) {
    const block = {verdict, from: Date.parse(verdict.first_time), to: Date.parse(verdict.last_time)};
    // A long way back means that the tagger's clock has stepped.
    this.#end = block.to < this.#end - SPAN_MS ? block.to : Math.max(this.#end, block.to);
    if (!this.#flows.has(verdict.flow)) {
      if (this.#flows.size >= MOST_FLOWS * (verdict.verdict === 'tampered' ? 2 : 1)) return;
      this.#flows.set(verdict.flow, []);
    }
    const blocks = this.#flows.get(verdict.flow);
    if (blocks.push(block) > MOST_BLOCKS) blocks.shift();
  }

  #rows() {
    for (const [flow, blocks] of this.#flows) {
      const kept = blocks.filter(({to}) => to > this.#end - SPAN_MS && to <= this.#end);
      kept.length > 0 ? this.#flows.set(flow, kept) : this.#flows.delete(flow);
    }
    const rank = ([flow, blocks]) =>
      flow.endsWith('-0') ? Infinity : Math.max(...blocks.map(({verdict}) => URGENCY[verdict.verdict]));
    return [...this.#flows]
      .map((entry) => [rank(entry), entry[1]])
      .sort(([a], [b]) => (a === b ? 0 : b - a))
      .slice(0, ROWS)
      .map(([, blocks]) => blocks);
  }

  draw(chosen, choose) {
    const rows = this.#rows();
    if (rows.length === 0) return [note('No verdicts yet. A chain that carries no packets has none.')];
    const start = this.#end - SPAN_MS;
    const x = (time) => LABELS + (Math.max(0, time - start) / SPAN_MS) * (WIDTH - LABELS - 26);
    const bottom = rows.length * ROW;

    const marks = [];
    for (let time = Math.ceil(start / MARK_MS) * MARK_MS; time <= this.#end; time += MARK_MS) {
      marks.push(
        svg('line', {class: 'grid', x1: x(time), x2: x(time), y1: 0, y2: bottom + 4}),
        svg('text', {x: x(time), y: bottom + AXIS - 4, 'text-anchor': 'middle'}, clock(time)),
      );
    }
    const box =
      (row) =>
      ({verdict, from, to}) =>
        svg('rect', {
          class: `block ${verdict.verdict} ${verdict.sequence === chosen?.sequence ? 'chosen' : ''}`,
          x: x(from),
          y: row * ROW + 3,
          width: Math.max(3, x(to) - x(from) - 1),
          height: ROW - 6,
          rx: 2,
          onpointerdown: () => choose(verdict),
        });
    // Short blocks overlap, so the urgent ones go on top.
    const byUrgency = (a, b) => URGENCY[a.verdict.verdict] - URGENCY[b.verdict.verdict];
    const drawn = rows.map((blocks, row) =>
      svg(
        'g',
        {},
        svg('text', {x: 0, y: row * ROW + 14}, shorten(flowName(blocks[0].verdict), 50)),
        blocks.toSorted(byUrgency).map(box(row)),
      ),
    );

    const others = this.#flows.size - rows.length;
    const footer =
      others > 0 &&
      svg(
        'text',
        {x: 0, y: bottom + AXIS - 4},
        `and ${others}${this.#flows.size >= MOST_FLOWS ? ' or more' : ''} other flows`,
      );
    return [
      svg(
        'svg',
        {viewBox: `0 0 ${WIDTH} ${bottom + AXIS}`, role: 'img', 'aria-label': 'Verdicts by flow and time'},
        marks,
        drawn,
        footer,
      ),
      note(`The newest block ended ${moment(this.#end)}.`),
    ];
  }
}
