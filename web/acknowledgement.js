// An incident's notes, and the form with which it is acknowledged.

import {acknowledge, causeOf, harmOf, isRefusal, session} from './api.js';
import {html, note, show} from './dom.js';
import {count, counted, moment} from './format.js';

// What was last typed, and for which visit and incident.
let draft = {about: '', text: ''};

/** Who wrote it and when, and how much it covered.
 * @type {(written: IncidentNote, holds: boolean) => string} */
export function describeNote({by, time, seen_packets: seen, packets_since: since}, holds) {
  const covered = seen === undefined ? '' : `, at ${counted(seen, 'packet')}${since ? `; ${count(since)} more since` : ''}`;
  return `${holds ? 'Acknowledged' : 'Noted'} by the ${by}, ${moment(time)}${covered}. `;
}

/** @type {(others: IncidentNote[], acknowledged?: IncidentNote) => IncidentNote[]} */
export const notesInOrder = (others, acknowledged) =>
  [...others, ...(acknowledged ? [acknowledged] : [])].sort((a, b) => a.time.localeCompare(b.time));

/** @type {(written: IncidentNote, holds: boolean) => HTMLElement} */
const noteLine = (written, holds) => html('p', {}, html('strong', {}, describeNote(written, holds)), written.note);

/** It acknowledges the incident as it was first given to `draw`, until the user says to include its growth.
 * `onSaved` gets the incident as it then is.
 * @type {(onSaved: (incident: Incident) => void, stop: AbortSignal) => {box: HTMLElement, draw: (incident: Incident) => void}} */
export function acknowledgementForm(onSaved, stop) {
  const text = /** @type {HTMLInputElement} */ (
    html('input', {id: 'incident-note', 'aria-label': 'Note', placeholder: 'A note: what was found or done'})
  );
  const [notes, growth, trouble] = [html('div', {class: 'stack'}), html('div'), html('div', {role: 'alert'})];
  const button = html('button');
  const form = html('form', {class: 'acknowledge'}, text, button);
  /** @type {Incident} */
  let seen;
  /** @type {Incident} */
  let latest;
  let [saving, included] = [false, false];
  /** Knows the note whose answer was lost.
   * @type {((written: IncidentNote) => boolean) | undefined} */
  let unsure;
  const about = () => `${session.visit} ${seen.id}`;
  text.addEventListener('input', () => (draft = {about: about(), text: text.value}));

  // A note on an acknowledged incident renews nothing.
  const onlyNotes = () => !!latest.acknowledged && !included;

  function drawForm() {
    const covered = onlyNotes() ? (latest.acknowledged?.seen_packets ?? harmOf(seen)) : harmOf(seen);
    const more = harmOf(latest) - covered;
    const action = onlyNotes() ? 'Add the note' : `Acknowledge${covered > 0 ? ` ${counted(covered, 'packet')}` : ''}`;
    show(button, saving ? 'Saving…' : action);
    button.setAttribute('aria-disabled', String(saving));
    show(
      growth,
      (more > 0 || (!onlyNotes() && latest.severity !== seen.severity)) &&
        html(
          'div',
          {class: 'more'},
          note(more > 0 ? `The acknowledgement leaves out ${counted(more, 'packet')} that came later.` : 'Its severity has changed since.', 'warn'),
          html('button', {onclick: include}, 'Include what came later'),
        ),
    );
  }

  function include() {
    [seen, included] = [latest, true];
    drawForm();
    button.focus();
  }

  async function save() {
    const [typed, noteOnly] = [text.value, onlyNotes()];
    const before = new Set(notesInOrder(latest.other_notes ?? [], latest.acknowledged).map(({time}) => time));
    unsure = undefined;
    try {
      const saved = await acknowledge(seen, typed, noteOnly, stop);
      if (text.value === typed) text.value = draft.text = '';
      included = false;
      onSaved(saved);
      return saved.acknowledged || noteOnly ? '' : 'That is saved. But it has grown since you saw it, so it is not acknowledged. Look again.';
    } catch (error) {
      if (!isRefusal(error)) unsure = (written) => !before.has(written.time) && written.note === typed;
      return isRefusal(error)
        ? `Cannot ${noteOnly ? 'add the note' : 'acknowledge it'}: ${causeOf(error)}.`
        : `It is not known whether that was saved: ${causeOf(error)}. If so, it will show above.`;
    }
  }

  form.addEventListener('submit', async (event) => {
    event.preventDefault();
    if (saving || (onlyNotes() && text.value === '')) return;
    saving = true;
    drawForm();
    const warning = await save();
    saving = false;
    drawForm();
    show(trouble, warning && note(warning, 'warn'));
    if (warning) trouble.scrollIntoView({block: 'center'});
  });

  return {
    box: html('div', {class: 'stack', id: 'acknowledgement'}, notes, session.mayAcknowledge && [form, growth], trouble),
    draw(incident) {
      const {acknowledged, other_notes: others = []} = (latest = incident);
      if (seen === undefined) {
        seen = incident;
        if (draft.about === about()) text.value = draft.text;
      }
      const all = notesInOrder(others, acknowledged);
      show(notes, all.map((each) => noteLine(each, each === acknowledged)));
      if (unsure && all.some(unsure)) {
        if (all.some((each) => unsure?.(each) && each.note === text.value)) text.value = draft.text = '';
        [unsure, included] = [undefined, false];
        show(trouble);
      }
      drawForm();
    },
  };
}
