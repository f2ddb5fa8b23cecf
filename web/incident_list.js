// The card that lists incidents, of one chain or of all.

import {causeOf} from './api.js';
import {byId, field, html, inUse, note, show} from './dom.js';
import {count, counted} from './format.js';
import {IncidentSet} from './incident_set.js';
import {gapNotes, isWhole} from './proof.js';
import {go} from './route.js';
import {incidentRow} from './rows.js';
import {HEAVY_DROP_RATE} from './words.js';

const PAGE = 20;
const REDRAW_MS = 500;
const FAILURE_MS = 3000; // For so long a failed “Show older” is told, though the gateway answers again.

/** @type {Record<string, [string, Query]>} */
const CHOICES = {
  serious: ['Serious', {type: 'tampering,blackout,drop', min_drop_rate: HEAVY_DROP_RATE}],
  open: ['Not yet acknowledged', {type: 'tampering,blackout,all_blocked,drop,coverage_lost,stalled,congestion,switched', unacknowledged: 'true'}],
  all: ['All kinds', {}],
  tampering: ['Altered, injected, rerouted', {type: 'tampering'}],
  drop: ['Loss', {type: 'drop'}],
  congestion: ['Congestion', {type: 'congestion'}],
  switched: ['Switched', {type: 'switched'}],
  blackout: ['Blackouts', {type: 'blackout'}],
  all_blocked: ['All blocked', {type: 'all_blocked'}],
  coverage_lost: ['Not verified', {type: 'coverage_lost'}],
  settings_changed: ['Changes of settings', {type: 'settings_changed'}],
};

/** Runs until `stop`. `scope` names the chain, if it is of one.
 * @type {(scope: Query, type: string, span: Span, stop: AbortSignal) => void} */
export function listIncidents(scope, type, span, stop) {
  const choice = Object.hasOwn(CHOICES, type) ? type : 'all';
  const [list, news, chooser] = [byId('incidents'), byId('new-incidents'), field('incident-type')];
  chooser.replaceChildren(...Object.entries(CHOICES).map(([value, [name]]) => html('option', {value}, name)));
  chooser.value = choice;
  chooser.addEventListener('change', () => go({type: chooser.value}), {signal: stop});

  const set = new IncidentSet({...scope, ...CHOICES[choice][1]}, span, PAGE, stop, () => draw());
  set.showsAcknowledgements = true;
  /** @type {Incident[]} */
  let shown = [];
  let wanted = PAGE;
  let [failure, failedAt] = ['', 0];

  async function showOlder() {
    set.pinned = true;
    wanted = shown.length + PAGE;
    const lacking = set.earlier !== undefined && set.incidents.length < wanted;
    failure = lacking ? await set.loadOlder().then(() => '', causeOf) : '';
    failedAt = performance.now();
    const before = shown.length;
    draw(true);
    list.querySelectorAll('a')[before]?.focus();
  }

  // Rows stay where they are while the user is among them.
  function draw(asked = false) {
    if (stop.aborted) return;
    const all = set.incidents;
    const held = !asked && shown.length > 0 && (inUse(list) || byId('detail').hasAttribute('open'));
    const newest = new Map(all.map((incident) => [incident.id, incident]));
    shown = held ? shown.map((incident) => newest.get(incident.id) ?? incident) : all.slice(0, wanted);
    const unseen = all.slice(0, wanted).filter(({id}) => shown.every((incident) => incident.id !== id));
    news.style.visibility = unseen.length > 0 ? 'visible' : 'hidden';
    news.textContent = `${count(unseen.length)}${unseen.length === wanted ? '+' : ''} new`;

    const older = all.length > shown.length + unseen.length || set.earlier !== undefined;
    if (performance.now() - failedAt > FAILURE_MS && set.current) failure = '';
    const trouble = failure || set.failure;
    const whole = isWhole(set) && !older;
    show(
      list,
      trouble && note(`Cannot read incidents: ${trouble}.`, 'warn'),
      !trouble && !set.loaded && note('Waiting for the gateway…'),
      !trouble &&
        set.loaded &&
        !set.current &&
        note('This list is behind, so incidents may be missing.', 'warn'),
      shown.map((incident) => incidentRow(incident, !newest.has(incident.id))),
      whole && shown.length === 0 && note(`None in ${span.words}.`),
      whole && shown.length > 0 && unseen.length === 0 && note(`That is all in ${span.words}.`),
      set.pinned && note('With older ones shown, acknowledgements may take 10 s to appear.'),
      !older && gapNotes(set),
      older &&
        html(
          'div',
          {class: 'more'},
          note(`These are the newest ${counted(shown.length, 'incident')}.`),
          html('button', {onclick: showOlder}, 'Show older'),
        ),
    );
  }

  news.addEventListener('click', () => draw(true), {signal: stop});
  const timer = setInterval(draw, REDRAW_MS);
  stop.addEventListener('abort', () => clearInterval(timer));
  list.replaceChildren();
  draw();
}
