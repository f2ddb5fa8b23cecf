// When things happened: the chosen time cut into slices, each marked if an incident touches it.

import {now} from './api.js';
import {html} from './dom.js';
import {counted, moment, stretch} from './format.js';
import {linkHere} from './route.js';

const SLICES = 60;
const LEAST_SLICE_MS = 1000;

/** @typedef {{name: string, tone: Tone, incidents: Incident[], cutShort: boolean}} Track */

/** @type {(track: Track, starts: number[], length: number) => Child} */
function drawTrack({name, tone, incidents, cutShort}, starts, length) {
  // An incident of the period may be dated outside it.
  const times = incidents.map(({first_time, last_time}) =>
    [first_time, last_time].map((time) => Math.min(Math.max(Date.parse(time), starts[0]), starts[starts.length - 1])),
  );
  const unreadUntil = cutShort ? Math.min(...times.map(([, last]) => last)) : -Infinity;
  const slices = starts.map((from) => {
    const to = from + length;
    const here = times.filter(([first, last]) => first < to && last >= from).length;
    if (here === 0) return html('span', {class: from < unreadUntil ? 'unread' : ''});
    const title = `${counted(here, 'incident')}, ${stretch(from, to)}`;
    const href = linkHere({from: new Date(from).toISOString(), to: new Date(to).toISOString()});
    return html('a', {class: tone, title, href, tabindex: -1, 'data-key': from});
  });
  return [html('span', {class: 'label'}, name), html('div', {class: 'slices'}, slices)];
}

/** @type {(tracks: Track[], span: Span) => Child} */
export function drawHistory(tracks, span) {
  const all = tracks.flatMap(({incidents}) => incidents);
  const to = Math.min(span.to(), now());
  const from =
    span.from() > -Infinity
      ? span.from()
      : Math.min(to, ...all.map(({first_time}) => Date.parse(first_time)));
  const length = Math.max(1, Math.ceil((to - from) / SLICES / LEAST_SLICE_MS)) * LEAST_SLICE_MS;
  const first = Math.floor(from / length) * length;
  const starts = Array.from(
    {length: Math.max(1, Math.ceil((to - first) / length))},
    (_, i) => first + i * length,
  );
  return html(
    'div',
    {class: 'tracks'},
    tracks.map((track) => drawTrack(track, starts, length)),
    html(
      'div',
      {class: 'axis'},
      html('span', {}, moment(first)),
      html('span', {}, span.to() > now() ? 'now' : moment(to)),
    ),
  );
}
