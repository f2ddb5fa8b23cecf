// Plots of the timing that carried a block's proof.

import {html, note, svg} from './dom.js';
import {count} from './format.js';

const [WIDTH, HEIGHT, LEFT, TOP, BOTTOM] = [420, 112, 44, 8, 20];

/** @typedef {(value: number) => number} Scale */

/** `draw` gets the scales, and returns the shapes.
 * @type {(title: string, values: number[], range: number[], draw: (x: Scale, y: Scale) => Child) => Child} */
function plot(title, values, [low, high], draw) {
  /** @type {Scale} */
  const x = (i) => LEFT + ((i + 0.5) / values.length) * (WIDTH - LEFT);
  /** @type {Scale} */
  const y = (value) => TOP + ((high - value) / (high - low)) * (HEIGHT - TOP - BOTTOM);
  const levels = [low, high].map((level) => [
    svg('line', {class: 'grid', x1: LEFT, x2: WIDTH, y1: y(level), y2: y(level)}),
    svg('text', {x: LEFT - 6, y: y(level) + 4, 'text-anchor': 'end'}, count(level)),
  ]);
  return [
    html('h3', {}, title),
    svg(
      'svg',
      {viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: 'img', 'aria-label': title, class: 'plot'},
      levels,
      draw(x, y),
      svg('text', {x: WIDTH, y: HEIGHT - 4, 'text-anchor': 'end'}, `packet 1 to ${count(values.length)}`),
    ),
  ];
}

/** @type {(title: string, values: number[], range: number[]) => Child} */
const scatter = (title, values, range) =>
  plot(title, values, range, (x, y) =>
    values.map((value, i) => svg('circle', {class: 'dot', cx: x(i), cy: y(value), r: 2.5})),
  );

/** @type {(timing: Timing, verdict: Verdict) => Child} */
export function plotTiming({carriers, needed_bits: needed, period_us: period}, {verdict, reason}) {
  if (carriers.length === 0) return note(`There is nothing to plot: no packet’s timing was ${reason === 'timing_noise' ? 'steady enough to count' : 'counted'} towards this block’s proof.`);
  const gaps = carriers.map(({gap_us}) => gap_us / 1000);
  const bits = carriers.map((carrier) => carrier.bits);
  const errors = carriers.map(({error_us}) => error_us);
  const half = Math.ceil(Math.max(period / 2, 1, ...errors.map(Math.abs)));
  const bitRange = [Math.floor(Math.min(0, ...bits)), Math.ceil(Math.max(needed + 8, ...bits))];
  return [
    note(
      'The entry delays some later packets very slightly, to spell a secret checksum of this block. ' +
        'Each one that reaches the exit on time adds evidence, until the dashed line is reached.',
    ),
    verdict === 'tampered' &&
      note('The checkpoints’ records prove the finding. A match here only confirms what the entry sent.'),
    plot('Evidence so far, bits', bits, bitRange, (x, y) => [
      svg('line', {class: 'limit', x1: LEFT, x2: WIDTH, y1: y(needed), y2: y(needed)}),
      svg('text', {x: LEFT + 4, y: y(needed) + 14}, `a match needs ${needed}`),
      svg('polyline', {class: 'curve', points: bits.map((value, i) => `${x(i)},${y(value)}`).join(' ')}),
    ]),
    scatter('How far each was from its expected time, µs', errors, [-half, half]),
    scatter('Gap before each, ms', gaps, [0, Math.ceil(Math.max(1, ...gaps))]),
  ];
}
