// The card that finds blocks. Tampered ones have a list of their own, so that the rest cannot crowd them out.

import {causeOf, getVerdicts} from './api.js';
import {byId, html, note} from './dom.js';
import {isOpenEnded} from './format.js';
import {verdictRow} from './rows.js';
import {matches, parseSearch} from './search_query.js';
import {PAGE, verdictList} from './verdict_list.js';

const CONNECTION_PARTS = 5;
const POOLED =
  'It had no flow of its own then. Short connections share a pool, which keeps no list of them, so ChainWitness ' +
  'cannot say whether it crossed this chain at all. These are the pool’s blocks, which may not hold it.';
const PARTIAL =
  'Only connections with a flow of their own show here. Short ones share a pool, and are named only if they were tampered with.';

/** @type {(chain: Chain, wanted: Query, outcomes: string, span: Span, stop: AbortSignal) => HTMLElement[]} */
function section(chain, wanted, outcomes, span, stop) {
  const tampered = outcomes === 'tampered';
  const parts = Object.keys(wanted).length;
  const lookUp = parts === CONNECTION_PARTS && !tampered;
  /** @type {(verdict: Verdict) => HTMLElement} */
  const row = (verdict) => {
    const named = verdict.findings.filter((found) => matches(wanted, found));
    return verdictRow(verdict, named.length > 0 ? named : verdict.findings);
  };
  const query = {...wanted, ...span.query, verdict: outcomes, last: PAGE};
  const list = verdictList(
    {
      read: (before) => getVerdicts(chain, lookUp ? 'connection' : 'verdicts', {...query, before}, stop),
      next: ({earlier}) => earlier,
      rows: ({verdicts}) => verdicts.toReversed().map(row),
      preface: ({pooled, verdicts}) => [
        pooled && note(POOLED, 'pooled'),
        !tampered && !lookUp && parts > 0 && note(PARTIAL),
        parts > 0 && verdicts.some(isOpenEnded) && note('A gap in the record may concern any connection.'),
      ],
      none: tampered && parts > 0 ? `No finding names it in ${span.words}.` : `None in ${span.words}.`,
      more: 'Show older',
    },
    stop,
  );
  const title = outcomes.includes(',') ? 'Other' : outcomes[0].toUpperCase() + outcomes.slice(1);
  return [
    html('section', {'data-outcomes': outcomes}, html('h3', {}, `${title} blocks in ${span.words}`), list),
  ];
}

/** @type {(chain: Chain, at: Route, span: Span, stop: AbortSignal) => void} */
export function search(chain, {find, verdict = ''}, span, stop) {
  const results = byId('found');
  if (find === undefined) return results.replaceChildren();
  try {
    const wanted = parseSearch(find);
    const one = ['tampered', 'unverifiable', 'clean'].includes(verdict);
    const lists = one ? [verdict] : ['tampered', 'clean,unverifiable'];
    results.replaceChildren(...lists.flatMap((outcomes) => section(chain, wanted, outcomes, span, stop)));
  } catch (error) {
    results.replaceChildren(note(`Cannot search: ${causeOf(error)}.`, 'warn'));
  }
}
