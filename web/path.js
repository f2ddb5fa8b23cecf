// The chain as a drawing, with each link or function marked where packets were harmed.

import {html} from './dom.js';
import {count} from './format.js';
import {DONE, finding, summed} from './words.js';

/** @type {(stop: Chain['functions'][number]) => string} */
function allowance({may_drop, may_send, allow = [], mirror}) {
  if (mirror) return 'gets copies';
  const allowed = [may_drop && 'drop', may_send && 'send', ...allow].filter(Boolean);
  return allowed.length > 0 ? `may ${allowed.join(', ')}` : 'forwards all';
}

/** @type {(where: string | undefined, place: string) => boolean} */
const names = (where, place) => where === place || where?.replaceAll(/\[[^[\]>]+\](?=>|$)/g, '') === place;

/** A reroute may name several functions, and a name may hold a comma.
 * @type {(found: Finding, place: string) => boolean} */
const isAt = ({kind, where}, place) =>
  kind === 'reroute' ? `,${where},`.includes(`,${place},`) : names(where, place);

/** `bound` goes before each count that is not exact.
 * @type {(chain: Chain, incidents: Incident[], bound: string) => Child} */
export function drawPath(chain, incidents, bound) {
  const findings = summed(incidents.flatMap((incident) => incident.findings ?? []));
  const unplaced = new Set(findings);
  const stops = [
    {...chain.entry, name: 'tagger', title: 'Entry', role: 'traffic comes in'},
    ...chain.functions.map((stop) => ({...stop, title: stop.name, role: allowance(stop)})),
    {...chain.exit, name: 'exit', title: 'Exit', role: 'traffic goes on'},
  ];

  /** @type {(style: string, place: string, shape: HTMLElement) => HTMLElement} */
  function part(style, place, shape) {
    const here = findings.filter((found) => isAt(found, place));
    for (const found of here) unplaced.delete(found);
    const marks = here.map(
      ({kind, packets, or}) =>
        `${bound.toLowerCase()}${count(packets)} ${or?.length ? 'probably ' : ''}${DONE[kind]}`,
    );
    if (incidents.some(({type, where}) => type === 'blackout' && names(where, place)))
      marks.push('dropped everything');
    return html(
      'li',
      {class: `${style} ${marks.length > 0 ? 'bad' : ''}`, 'data-place': place},
      shape,
      html(
        'div',
        {class: 'marks'},
        marks.map((mark) => html('div', {}, mark)),
      ),
    );
  }

  const parts = stops.map(({name, title, role, instances, routed, select}, i) => [
    i > 0 &&
      part(
        'link',
        `${stops[i - 1].name}>${name}`,
        html('div', {class: 'arrow', role: 'img', 'aria-label': routed ? 'routed link' : 'link'}),
      ),
    part(
      'stop',
      name,
      html(
        'div',
        {class: 'box'},
        html('strong', {}, title),
        [
          role,
          select && `only: ${select.join(', ')}`,
          routed && 'behind a router',
          instances && `instances: ${instances.join(', ')}`,
        ].map((fact) => fact && html('span', {class: 'muted'}, fact)),
      ),
    ),
  ]);
  return [
    html('ol', {class: 'path'}, parts),
    unplaced.size > 0 &&
      html('p', {class: 'bad'}, `On an earlier path: ${[...unplaced].map(finding).join('; ')}.`),
  ];
}
