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

/** @type {(chain: Chain, direction: 'forward' | 'back') => (Stage & {name: string, title: string, role: string})[]} */
function stopsOf({entry, functions, exit}, direction) {
  const back = direction === 'back';
  const links = [...functions, exit].map((stop) => stop?.routed);
  const between = functions
    .map((stop, i) => ({...stop, title: stop.name, role: allowance(stop), routed: links[back ? i + 1 : i]}))
    .filter((stop) => stop.directions?.includes(direction) ?? true);
  return [
    {...entry, name: 'tagger', title: 'Entry', role: back ? 'answers come in' : 'traffic comes in'},
    ...(back ? between.reverse() : between),
    {
      ...exit,
      name: 'exit',
      title: 'Exit',
      role: back ? 'answers go on' : 'traffic goes on',
      routed: links.at(back ? 0 : -1),
    },
  ];
}

/** From which of these stops a packet may go straight to the next, nearest first. It may go past a selector or a mirror.
 * @type {(before: ReturnType<typeof stopsOf>) => string[]} */
function sendersIn(before) {
  const {name, select, mirror} = before[before.length - 1];
  return before.length > 1 && (select || mirror) ? [name, ...sendersIn(before.slice(0, -1))] : [name];
}

/** `bound` goes before each count that is not exact.
 * @type {(chain: Chain, incidents: Incident[], bound: string) => Child} */
export function drawPath(chain, incidents, bound) {
  const findings = summed(incidents.flatMap((incident) => incident.findings ?? []));
  const unplaced = new Set(findings);

  /** @type {(style: string, places: string[], shape: HTMLElement) => HTMLElement} */
  function part(style, places, shape) {
    const [place] = places;
    const here = findings.filter((found) => places.some((each) => isAt(found, each)));
    for (const found of here) unplaced.delete(found);
    const marks = here.map(
      ({kind, packets, or}) =>
        `${bound.toLowerCase()}${count(packets)} ${or?.length ? 'probably ' : ''}${kind === 'drop' ? 'dropped or late' : DONE[kind]}`,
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

  /** @type {(stops: ReturnType<typeof stopsOf>) => Child} */
  const parts = (stops) =>
    stops.map(({name, title, role, instances, routed, select, new_fragment_ids, new_dscp, new_padding}, i) => [
      i > 0 &&
        part(
          'link',
          sendersIn(stops.slice(0, i)).map((sender) => `${sender}>${name}`),
          html('div', {class: 'arrow', role: 'img', 'aria-label': routed ? 'routed link' : 'link'}),
        ),
      part(
        'stop',
        [name],
        html(
          'div',
          {class: 'box'},
          html('strong', {}, title),
          [
            role,
            select && `only: ${select.join(', ')}`,
            new_fragment_ids && 'IPv6 fragments may get new ids',
            new_dscp && 'links may change DSCP',
            new_padding && 'links may change padding',
            routed && 'behind a router',
            instances && `instances: ${instances.join(', ')}`,
          ].map((fact) => fact && html('span', {class: 'muted'}, fact)),
        ),
      ),
    ]);
  return [
    (chain.entry?.directions ?? ['forward']).map((direction) =>
      html('ol', {class: 'path'}, parts(stopsOf(chain, direction))),
    ),
    unplaced.size > 0 &&
      html('p', {class: 'bad'}, `On an earlier path: ${[...unplaced].map(finding).join('; ')}.`),
  ];
}
