// The card that finds blocks. Tampered ones have a list of their own, so that the rest cannot crowd them out.

import {causeOf, getVerdicts} from './api.js';
import {byId, html, note} from './dom.js';
import {isOpenEnded} from './format.js';
import {verdictRow} from './rows.js';
import {describeSearch, hidesPorts, matches, parseSearch} from './search_query.js';
import {PAGE, verdictList} from './verdict_list.js';

const CONNECTION_PARTS = 5;
const POOLED =
  'It had no flow of its own then. Short connections share a pool, which keeps no list of them, so ChainWitness ' +
  'cannot say whether it crossed this chain at all. These are the pool’s blocks, which may not hold it.';
const PARTIAL =
  'Only connections with a flow of their own show here. Short ones share a pool, and are named only if they were tampered with.';
const NAMELESS =
  'So many connections were harmed in some of these blocks that not all are named. This one may be among them.';
const FRAGMENTS =
  'Some of these are of IP fragments, whose ports are not known. They may be any connection’s between those addresses.';
const IN_THE_POOL =
  'A connection’s first packets, or all of a short one, travel in the pool, which keeps no list of them. It may have been in these. Their findings name other connections, unless they are listed above.';

/** @typedef {import('./search_query.js').Wanted} Wanted */

/** Such a finding may be of any connection.
 * @type {(verdict: Verdict) => Finding[]} */
const nameless = ({proto, findings}) => (proto ? [] : findings.filter((found) => !found.proto));

/** @type {(outcomes: string, title: string, list: HTMLElement) => HTMLElement} */
const section = (outcomes, title, list) => html('section', {'data-outcomes': outcomes}, html('h3', {}, title), list);

/** @type {(chain: Chain, wanted: Wanted, outcomes: string, span: Span, stop: AbortSignal) => HTMLElement} */
function ofConnection(chain, wanted, outcomes, span, stop) {
  const tampered = outcomes === 'tampered';
  const parts = Object.keys(wanted.query).length;
  const lookUp = parts === CONNECTION_PARTS && !tampered;
  /** @type {(verdict: Verdict) => HTMLElement[]} */
  function rowsOf(verdict) {
    const named = verdict.findings.filter((found) => matches(wanted, found));
    const its = named.length > 0 ? named : nameless(verdict);
    if (its.length > 0) return [verdictRow(verdict, its)];
    return !wanted.oneEnd || isOpenEnded(verdict) || matches(wanted, verdict) ? [verdictRow(verdict)] : [];
  }
  /** @type {(place: Query) => Promise<VerdictsAnswer>} */
  const read = (place) =>
    getVerdicts(chain, lookUp ? 'connection' : 'verdicts', {...wanted.query, ...span.query, verdict: outcomes, ...place}, stop);
  let anyNameless = false;
  let anyFragments = false;
  /** @type {(named: Connection) => boolean} */
  const isFragment = (named) => hidesPorts(named) && matches(wanted, named);
  const list = verdictList(
    {
      read: (before) => read({last: PAGE, before}),
      readNewer: tampered ? (cursor) => read({limit: PAGE, cursor}) : undefined,
      next: ({earlier}) => earlier,
      rows({verdicts}) {
        anyNameless ||= parts > 0 && verdicts.some((verdict) => nameless(verdict).length > 0);
        anyFragments ||= parts > 0 && verdicts.some((verdict) => [verdict, ...verdict.findings].some(isFragment));
        return verdicts.toReversed().flatMap(rowsOf);
      },
      preface: ({pooled, verdicts}) => [
        pooled && note(POOLED, 'pooled'),
        anyNameless && note(NAMELESS, 'warn'),
        anyFragments && note(FRAGMENTS),
        !tampered && !lookUp && parts > 0 && note(PARTIAL),
        parts > 0 && verdicts.some(isOpenEnded) && note('A gap in the record may concern any connection.'),
      ],
      none: tampered && parts > 0 ? `No finding names it in ${span.words}` : `None in ${span.words}`,
      more: 'Show older',
    },
    stop,
  );
  const title = outcomes.includes(',') ? 'Other' : outcomes[0].toUpperCase() + outcomes.slice(1);
  return section(outcomes, `${title} blocks in ${span.words}`, list);
}

/** Their findings are of other connections, or are in the list of tampered blocks.
 * @type {(chain: Chain, outcomes: string, span: Span, stop: AbortSignal) => HTMLElement} */
function ofPool(chain, outcomes, span, stop) {
  const query = {...span.query, pool: true, verdict: outcomes, last: PAGE};
  const list = verdictList(
    {
      read: (before) => getVerdicts(chain, 'verdicts', {...query, before}, stop),
      next: ({earlier}) => earlier,
      rows: ({verdicts}) => verdicts.toReversed().map((verdict) => verdictRow(verdict, [])),
      preface: () => note(IN_THE_POOL),
      none: `None in ${span.words}`,
      more: 'Show older',
    },
    stop,
  );
  return section('pool', `The pool’s ${outcomes.replace(',', ' and ')} blocks in ${span.words}`, list);
}

/** @type {(chain: Chain, at: Route, span: Span, stop: AbortSignal) => void} */
export function search(chain, {find, verdict = ''}, span, stop) {
  const results = byId('found');
  if (find === undefined) return results.replaceChildren();
  try {
    const wanted = parseSearch(find);
    const one = ['tampered', 'unverifiable', 'clean'].includes(verdict);
    const lists = one ? [verdict] : ['tampered', 'clean,unverifiable'];
    results.replaceChildren(
      note(describeSearch(wanted)),
      ...lists.map((outcomes) => ofConnection(chain, wanted, outcomes, span, stop)),
    );
    if (Object.keys(wanted.query).length > 0)
      results.append(ofPool(chain, one ? verdict : 'tampered,unverifiable', span, stop));
  } catch (error) {
    results.replaceChildren(note(`Cannot search: ${causeOf(error)}.`, 'warn'));
  }
}
