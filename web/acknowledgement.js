// The form with which an incident is acknowledged.

import {acknowledge, causeOf} from './api.js';
import {html, note} from './dom.js';
import {moment} from './format.js';

/** @type {(incident: Incident, stop: AbortSignal) => HTMLElement} */
export function acknowledgementForm({id, acknowledged}, stop) {
  const text = /** @type {HTMLInputElement} */ (
    html('input', {id: 'incident-note', 'aria-label': 'Note', placeholder: 'A note: what was found or done'})
  );
  const trouble = html('div', {role: 'alert'});
  const box = html(
    'div',
    {class: 'stack', id: 'acknowledgement'},
    acknowledged &&
      html(
        'p',
        {},
        html('strong', {}, `Acknowledged by the ${acknowledged.by}, ${moment(acknowledged.time)}. `),
        acknowledged.note,
      ),
    html(
      'form',
      {class: 'acknowledge'},
      text,
      html('button', {}, acknowledged ? 'Replace the note' : 'Acknowledge'),
    ),
    trouble,
  );
  box.addEventListener('submit', (event) => {
    event.preventDefault();
    acknowledge(id, text.value, stop).then(
      (incident) => {
        const renewed = acknowledgementForm(incident, stop);
        box.replaceWith(renewed);
        renewed.querySelector('button')?.focus();
      },
      (error) => trouble.replaceChildren(note(`Cannot acknowledge it: ${causeOf(error)}.`, 'warn')),
    );
  });
  return box;
}
