// An incident's notes, and the form with which it is acknowledged.

import {acknowledge, causeOf, isRefusal, session} from './api.js';
import {html, note, show} from './dom.js';
import {moment} from './format.js';

// What was last typed, and for which visit and incident.
let draft = {about: '', text: ''};

/** @type {(what: string, written: IncidentNote) => HTMLElement} */
const noteLine = (what, {by, time, note: text}) =>
  html('p', {}, html('strong', {}, `${what} by the ${by}, ${moment(time)}. `), text);

/** It acknowledges the incident as it was last given to `draw`. `onSaved` gets the incident as it then is.
 * @type {(onSaved: (incident: Incident) => void, stop: AbortSignal) => {box: HTMLElement, draw: (incident: Incident) => void}} */
export function acknowledgementForm(onSaved, stop) {
  const text = /** @type {HTMLInputElement} */ (
    html('input', {id: 'incident-note', 'aria-label': 'Note', placeholder: 'A note: what was found or done'})
  );
  const [notes, button, trouble] = [html('div', {class: 'stack'}), html('button'), html('div', {role: 'alert'})];
  const form = html('form', {class: 'acknowledge'}, text, button);
  /** @type {Incident} */
  let seen;
  let saving = false;
  const about = () => `${session.visit} ${seen.id}`;
  text.addEventListener('input', () => (draft = {about: about(), text: text.value}));

  async function save() {
    const typed = text.value;
    try {
      const saved = await acknowledge(seen, typed, stop);
      if (text.value === typed) text.value = draft.text = '';
      onSaved(saved);
      return saved.acknowledged ? '' : 'It has grown since you saw it, so it is not acknowledged. Look again.';
    } catch (error) {
      return isRefusal(error)
        ? `Cannot acknowledge it: ${causeOf(error)}.`
        : `It is not known whether that was saved: ${causeOf(error)}. If so, it will show above.`;
    }
  }

  form.addEventListener('submit', async (event) => {
    event.preventDefault();
    if (saving) return;
    saving = true;
    const warning = await save();
    saving = false;
    show(trouble, warning && note(warning, 'warn'));
  });

  return {
    box: html('div', {class: 'stack', id: 'acknowledgement'}, notes, session.mayAcknowledge && form, trouble),
    draw(incident) {
      const isFirst = seen === undefined;
      const {acknowledged, other_notes: others = []} = (seen = incident);
      if (isFirst && draft.about === about()) text.value = draft.text;
      show(notes, others.map((each) => noteLine('Noted', each)), acknowledged && noteLine('Acknowledged', acknowledged));
      show(button, acknowledged ? 'Add the note' : 'Acknowledge');
    },
  };
}
