"""What each version of a table must hold, worked out from the saved writes by the manual's rules.

A row is a sorted tuple of (column, cell) without the empty cells, where a column keeps its first name. A cell is ANY where the manual allows several values.
A key's edits are (row, held), where held is None, DELETED or a set of columns. Edits never agree with a file here, so none settles."""
import array, bisect, collections, functools, itertools, zlib
from shape import *
ANY, DELETED = '?', 'deleted'
ROWS, NUMBERS = [None], {None: 0}
Stamp = collections.namedtuple('Stamp', 'version had')
State = collections.namedtuple('State', 'columns file stamps')

def number(row):
    if row not in NUMBERS: NUMBERS[row] = len(ROWS); ROWS.append(row)
    return NUMBERS[row]
def unzip(b): a = array.array('i'); a.frombytes(zlib.decompress(b)); return a
def row_of(cells): return tuple(sorted(x for x in cells.items() if x[1]))
@functools.cache
def filed(g, had): return number(row_of({c: cell(c, g) for c in had})) if g else 0
@functools.lru_cache(1 << 18)
def fits(got, row, columns):
    "Whether a row that a client got is this one, under these names."
    if not got or not row: return not got and not row
    cells = dict(row)
    return [n for n, _ in got] == sorted(n for _, n in columns) and all(cells.get(ident(n), '') in (x, ANY) for n, x in got)
@functools.cache
def differs(a, b, among):
    "Whether two numbered rows differ in these columns. None if that is open."
    if not a or not b: return bool(a) != bool(b)
    pairs = [(dict(ROWS[a]).get(c, ''), dict(ROWS[b]).get(c, '')) for c in among]
    return any(x != y and ANY not in (x, y) for x, y in pairs) or (None if any(ANY in p for p in pairs) else False)
@functools.cache
def kept(merged, had, new, ids):
    "A merged row in a new file: its own cells, and the file's others."
    return merged and number(row_of({c: dict(ROWS[merged if c in had else new] or ()).get(c, '') for c in ids}))
@functools.cache
def blurred(n, ids): return n and number(row_of(dict(ROWS[n]) | dict.fromkeys(ids, ANY)))
def blur(row, ids): return ROWS[blurred(number(row), frozenset(ids))]

def step(s, edit, file_row, ids):
    (row, held), (verb, _, cells) = s, edit; cells = {ident(c): x for c, x in (cells or {}).items() if c != 'pad'}
    if verb == 'clear': return file_row, None
    if verb == 'delete': return None, DELETED
    if verb == 'put': return row_of(cells), ids
    return row and (row_of(dict(row) | cells), frozenset(cells) | (held or frozenset()))
def meet(s, file_row):
    row, held = s
    if held is None: return file_row, None
    if held == DELETED or not file_row: return s
    mine, new = dict(row), dict(file_row)    # an empty cell that is held may have agreed with a file, and settled
    return row_of(new | {c: mine.get(c) or (ANY if new.get(c) else '') for c in held}), held

def changed_columns(columns, change):
    names = dict(columns)
    for c in change.get('remove', ()): names.pop(ident(c), None)
    names |= {ident(a): b for a, b in change.get('rename', {}).items() if ident(a) in names} | {ident(c): c for c in change.get('add', ())}
    return tuple(sorted(names.items()))
def inverse(change): return {'add': change.get('remove', ()), 'remove': change.get('add', ()), 'rename': {b: a for a, b in change.get('rename', {}).items()}}
def ids_of(columns): return frozenset(c for c, _ in columns)
def header(o): return frozenset([*FIXED, *map(ident, o['cols'])])

class Table:
    def __init__(s, t):
        s.t, s.shape, s.keys = t, TABLES[t], editable(t)
        s.versions, s.states = [0], [State(tuple(sorted(zip(FIXED, FIXED))), array.array('i', [0]) * (s.shape.size + EXTRA), {})]
        s.key_versions, s.key_states = {k: [0] for k in s.keys}, {k: [{(None, None)}] for k in s.keys}
        s.merges, s.changes, s.edited, s.order = [], [], collections.defaultdict(list), {}
    def at(s, v): return s.states[bisect.bisect_right(s.versions, v) - 1]
    def edits_at(s, k, v): return s.key_states[k][bisect.bisect_right(s.key_versions[k], v) - 1]
    def rows(s, k, v): return {x[0] for x in s.edits_at(k, v)} if k in s.key_states else (ROWS[s.at(v).file[k]],)
    def put(s, k, v, states):
        if states != s.key_states[k][-1]: s.key_versions[k].append(v); s.key_states[k].append(states)
    def commit(s, v, state, keys=()):
        for k in keys: s.put(k, v, {meet(x, ROWS[state.file[k]]) for x in s.key_states[k][-1]})
        s.versions.append(v); s.states.append(state)

    def replaced(s, o, base, v):
        "The state that a replace would leave on top of version v, the file as sent, and the keys in which it keeps or overwrites a merge."
        old = s.at(v); ids = ids_of(old.columns); had = header(o) & ids; gens = unzip(o['file']); kinds = {g: filed(g, had) for g in set(gens)}
        sent = array.array('i', map(kinds.__getitem__, gens)); f = array.array('i', sent); stamps = {}; keeps = collections.Counter(); overwritten = {}
        for k, m in old.stamps.items():
            if m.version <= base:
                against = differs(old.file[k], sent[k], m.had & had)
                if not s.shape.merge_hours or o.get('overwrite_merges') and against is not False: overwritten[k] = against; continue
            stamps[k] = m; f[k] = kept(old.file[k], m.had, sent[k], ids); keeps[differs(f[k], sent[k], ids)] += 1
        return State(old.columns, f, stamps), sent, keeps, overwritten
    def changed_share(s, o, v):
        "The least and the most that max_changed_percent can count against version v, as a percentage."
        old = s.at(v); had = header(o) & ids_of(old.columns); skip = {} if o.get('overwrite_merges') else old.stamps
        pairs = collections.Counter(p for k, p in enumerate(zip(old.file, unzip(o['file']))) if k not in skip); n = collections.Counter()
        for (a, g), c in pairs.items(): n[differs(a, filed(g, had), had)] += c; n['rows'] += c * bool(a)
        return [100 * x / n['rows'] for x in (n[True], n[True] + n[None])] if n['rows'] else [0, 0]
    def merged(s, state, v, rows, had):
        f, stamps, ids = array.array('i', state.file), dict(state.stamps), ids_of(state.columns); had &= ids; stamp = Stamp(v, had); lacks = ids - had
        for k, g in rows.items():
            open_ = lacks and f[k] and frozenset(c for c, _ in ROWS[f[k]]) & lacks
            f[k] = blurred(filed(g, had), open_) if open_ else filed(g, had); stamps[k] = stamp
        return State(state.columns, f, stamps)
    def merge(s, v, o):
        "Returns the keys that it left to merges which were opened later."
        def later(p): return True if p['t0'] > o['opened'] else False if p['opened'] < o['t0'] else None if s.shape.purged or p['res']['base'] == o['res']['base'] else p['res']['base'] > o['res']['base']
        rivals = {s.order[k]['id']: s.order[k] for k in o['rows'] if k in s.order}; sure = {i for i, p in rivals.items() if later(p)}; unsure = [i for i, p in rivals.items() if later(p) is None]
        for n in range(len(unsure) + 1):
            for some in itertools.combinations(unsure, n):
                left = {k for k in o['rows'] if k in s.order and s.order[k]['id'] in sure.union(some)}
                if len(left) == o['res'].get('superseded_rows', 0): break
            else: continue
            break
        rows = {k: g for k, g in o['rows'].items() if k not in left}; s.order |= dict.fromkeys(rows, o); had = header(o) & ids_of(s.states[-1].columns)
        s.merges.append((v, rows, had)); s.commit(v, s.merged(s.states[-1], v, rows, had), [k for k in rows if k in s.key_states])
        return left

    def change_columns(s, v, change, since=None):
        "With `since`, it is the undo of the change at that version. A column that comes back may show any cell in the rows that were written meanwhile."
        old = s.states[-1]; f = old.file; back = frozenset(map(ident, change.get('add', ()))) if since else None
        if back:
            f = array.array('i', f); named = {k for x, rows, _ in s.merges if x > since for k in rows}
            for k in named: f[k] = blurred(f[k], back)
            for k in s.keys:
                if k in named or s.edited[k] and s.edited[k][-1][0] > since: s.put(k, v, {(blur(r, back), h | back if isinstance(h, frozenset) else h) for r, h in s.key_states[k][-1]})
        s.changes.append((v, change)); s.commit(v, State(changed_columns(old.columns, change), f, old.stamps))

    def go_back(s, v, to, since, undo):
        "An undo or a restore: version `to`, with what came after `since`."
        state = s.at(to); before = ids_of(s.states[-1].columns); named = set()
        for x, change in s.changes:
            if x > since: state = state._replace(columns=changed_columns(state.columns, change))
        for x, rows, had in s.merges:
            if x > since:
                state = s.merged(state, x, rows, had); named |= set(rows)
        ids = ids_of(state.columns); unsure = ids - before
        for k in s.keys:
            file_row = ROWS[state.file[k]]; steps = [e for x, e in s.edited[k] if x > since]; current, old = s.key_states[k][-1], s.edits_at(k, to)
            if not steps: states = {meet(x, file_row) for x in old}
            elif any(e[0] != 'patch' for e in steps): states = {meet((blur(r, unsure), h | unsure if isinstance(h, frozenset) else h), file_row) for r, h in current}
            else:
                cells = {ident(c): x for e in steps for c, x in e[2].items()}; states = set()
                for x in old: states.add(step(meet(x, file_row), ('patch', k, cells), file_row, ids) or (blur(row_of(cells), ids - set(cells)), frozenset(cells)))
            if not file_row and (steps or k in named): states = {(blur(r, ids - h), h) if isinstance(h, frozenset) else (r, h) for r, h in states}
            s.put(k, v, states)
        s.commit(v, state)
