// The chain as a drawing, with each link or function marked where tampering was found.

import {svg} from './dom.js';
import {count, shorten} from './format.js';

const STOP = {width: 112, height: 46, top: 6};
const LEAST_WIDTH = 1100;
const LEAST_STEP = 190;
const LINE = 16;

// Maps each place to its packets by kind. A reroute may name several functions, and a name may hold a comma.
function findingsByPlace(incidents, stops) {
  const places = new Map();
  for (const {where, kind, packets} of incidents.flatMap((incident) => incident.findings ?? [])) {
    const named = stops.map(({name}) => name).filter((name) => `,${where},`.includes(`,${name},`));
    for (const place of where.includes('>') ? [where] : named) {
      if (!places.has(place)) places.set(place, new Map());
      places.get(place).set(kind, (places.get(place).get(kind) ?? 0) + packets);
    }
  }
  return places;
}

const label = (x, y, text, style = '') => svg('text', {x, y, 'text-anchor': 'middle', class: style}, text);

function marked(style, place, places, x, ...shapes) {
  const kinds = [...(places.get(place) ?? [])];
  return svg(
    'g',
    {class: `${style} ${kinds.length > 0 ? 'tampered' : ''}`, 'data-place': place},
    svg('title', {}, place),
    shapes,
    kinds.map(([kind, packets], i) =>
      label(x, STOP.top + STOP.height + LINE * (i + 1), `${kind}: ${count(packets)}`, 'finding'),
    ),
  );
}

const allowance = ({may_drop, may_send}) =>
  may_drop || may_send
    ? `may ${[may_drop && 'drop', may_send && 'send'].filter(Boolean).join(', ')}`
    : 'forwards all';

export function drawPath(chain, incidents) {
  const stops = [
    {name: 'tagger', role: 'entry'},
    ...chain.functions.map((stop) => ({name: stop.name, role: allowance(stop)})),
    {name: 'exit', role: 'to your network'},
  ];
  const places = findingsByPlace(incidents, stops);
  const width = Math.max(LEAST_WIDTH, stops.length * LEAST_STEP);
  const step = (width - STOP.width - 4) / (stops.length - 1);
  const left = (i) => 2 + i * step;
  const middle = STOP.top + STOP.height / 2;

  const boxes = stops.map(({name, role}, i) => {
    const centre = left(i) + STOP.width / 2;
    return marked(
      'stop',
      name,
      places,
      centre,
      svg('rect', {x: left(i), y: STOP.top, width: STOP.width, height: STOP.height, rx: 8}),
      label(centre, middle - 2, shorten(name, 13), 'name'),
      label(centre, middle + 14, role),
    );
  });
  const links = stops.slice(1).map(({name}, i) => {
    const [from, to] = [left(i) + STOP.width + 6, left(i + 1) - 6];
    return marked(
      'link',
      `${stops[i].name}>${name}`,
      places,
      (from + to) / 2,
      svg('path', {d: `M${from} ${middle}H${to}m-8 -6l8 6l-8 6`}),
    );
  });
  const height =
    STOP.top + STOP.height + 6 + LINE * Math.max(0, ...[...places.values()].map((kinds) => kinds.size));
  return svg(
    'svg',
    {viewBox: `0 0 ${width} ${height}`, role: 'img', 'aria-label': 'The chain and its findings'},
    links,
    boxes,
  );
}
