// One verdict in full, and plots of the timing that carried its MAC.

import {html, note, pill, svg} from './dom.js';
import {count, finding, flowName, moment, reason} from './format.js';

const [WIDTH, HEIGHT, LEFT, TOP, BOTTOM] = [460, 112, 44, 8, 20];
const PROOF = "The taps' logs prove the finding. A match below only confirms what the tagger sent.";

export function describeBlock(verdict) {
  const openEnded = verdict.range[1] === null;
  const facts = [
    ['Verdict', pill(verdict.verdict)],
    ['Flow', flowName(verdict)],
    [
      'Block',
      `${count(verdict.block)}${openEnded ? ' and all after it' : ''}, ${count(verdict.packets)} packets, ` +
        `ended ${moment(verdict.last_time)}`,
    ],
    verdict.reason && ['Reason', reason(verdict)],
    verdict.policy_drops + verdict.policy_sends > 0 && [
      'By policy',
      `${count(verdict.policy_drops)} dropped, ${count(verdict.policy_sends)} sent`,
    ],
    ...verdict.findings.map((found) => ['Found', finding(found)]),
  ];
  return html(
    'dl',
    {},
    facts.filter(Boolean).flatMap(([name, value]) => [html('dt', {}, name), html('dd', {}, value)]),
  );
}

// `draw` gets the scales, and returns the shapes.
function plot(title, values, [low, high], draw) {
  const x = (i) => LEFT + ((i + 0.5) / values.length) * (WIDTH - LEFT);
  const y = (value) => TOP + ((high - value) / (high - low)) * (HEIGHT - TOP - BOTTOM);
  const levels = [...new Set([low, high])].flatMap((level) => [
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
      svg('text', {x: WIDTH, y: HEIGHT - 4, 'text-anchor': 'end'}, `carrier 1 to ${count(values.length)}`),
    ),
  ];
}

function scatter(title, values, range) {
  return plot(title, values, range, (x, y) =>
    values.map((value, i) => svg('circle', {class: 'dot', cx: x(i), cy: y(value), r: 2.5})),
  );
}

export function plotTiming({carriers, needed_bits: needed, period_us: period}, {verdict}) {
  if (carriers.length === 0) return [note('No packet followed this block in time to carry its MAC.')];
  const gaps = carriers.map(({gap_us}) => gap_us / 1000);
  const bits = carriers.map((carrier) => carrier.bits);
  const errors = carriers.map(({error_us}) => error_us);
  const half = Math.ceil(Math.max(period / 2, 1, ...errors.map(Math.abs)));
  const bitRange = [Math.floor(Math.min(0, ...bits)), Math.ceil(Math.max(needed + 8, ...bits))];
  return [
    ...(verdict === 'tampered' ? [note(PROOF)] : []),
    ...scatter('Gap before each carrier, ms', gaps, [0, Math.ceil(Math.max(1, ...gaps))]),
    ...scatter('Distance from the timing that the MAC gives, µs', errors, [-half, half]),
    ...plot('Evidence for the MAC, bits', bits, bitRange, (x, y) => [
      svg('line', {class: 'limit', x1: LEFT, x2: WIDTH, y1: y(needed), y2: y(needed)}),
      svg('text', {x: LEFT + 4, y: y(needed) + 14}, `a match needs ${needed}`),
      svg('polyline', {class: 'curve', points: bits.map((value, i) => `${x(i)},${y(value)}`).join(' ')}),
    ]),
  ];
}
