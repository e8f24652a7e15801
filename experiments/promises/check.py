#!/usr/bin/env python3
"""Holds every reply of a record against the model. Exits with 1 if a promise is broken, or if the record is too thin to tell."""
import argparse, bisect, collections, glob, itertools, pickle, sys, time
from model import *
ap = argparse.ArgumentParser(description=__doc__); ap.add_argument('folder'); ap.add_argument('--spoil', help='changes the record first: see spoil.py')
ap.add_argument('--table'); ap.add_argument('--key', type=int, nargs=3, metavar=('KEY', 'FROM', 'TO'), help="prints one key's history"); ap.add_argument('--show', type=int, default=3); A = ap.parse_args()
E = collections.defaultdict(list); N = collections.Counter(); BAD = collections.defaultdict(list); NOTE = collections.Counter()
for p in sorted(glob.glob(A.folder + '/*.pk')):
    with open(p, 'rb') as f:
        while True:
            try: k, e = pickle.load(f); E[k].append(e)
            except (EOFError, pickle.UnpicklingError): break
if A.spoil: import spoil; spoil.WAYS[A.spoil][1](E)
M = E['meta'][0]; WHOLE = bool(E['end'])

def clock(t): return time.strftime('%T', time.gmtime(t)) + f'.{int(t % 1 * 1000):03}'
def ck(name, ok, *why):
    "A name starts with the ids of its promises. One that ends in ~ depends on the machine's speed, and is only reported."
    N[name] += 1
    if not ok: BAD[name].append(' '.join(clock(x) if isinstance(x, float) and x > 1e9 else str(x) for x in why))
    return ok
def code(d): return (d.get('error') or {}).get('code', '')
def isopen(st): return st in (0, 408, 429) or st >= 500
class High:
    "The highest version that was known before a time."
    def __init__(s, ps): ps = sorted(ps); s.t = [t for t, _ in ps]; s.v = [0, *itertools.accumulate((v for _, v in ps), max)]
    def __call__(s, t): return s.v[bisect.bisect_left(s.t, t)]
def calm(t0, t1): return WHOLE and not any(f['t0'] < t1 and t0 < f['t2'] + 8 for f in E['fault'])

OPS = {o['id']: o | {'tries': []} for o in E['op']}
for x in sorted(E['try'], key=lambda x: x['t1']): OPS[x['id']]['tries'].append(x); ck('W20 no 500', x['st'] not in (500, 507), x['t1'], x); NOTE['429 to a write'] += x['st'] == 429
for o in OPS.values():
    outs = []
    for x in o['tries']:
        d = x['d']; r = d.get('result') or d
        if isopen(x['st']) or x['step'] in ('wrong', 'abort'): continue
        o.setdefault('opened', x['t1'])
        if code(d): outs.append((x, None, code(d)))
        elif x['step'] == 'review': ck('RV1 in review', d.get('state') == 'in_review', o['id'], x)
        elif x['step'] in ('main', 'watch', 'accept') and 'version' in r: outs.append((x, r['version'], r))
        elif x['step'] in ('conf', 'reject'): outs.append((x, None, 'done'))
    for x in outs[1:]: ck('W4 B5 ME2 RV5 one outcome', x[1:] == outs[0][1:] or x[0]['step'] == 'part', o['id'], o['kind'], outs[0][0], x[0])
    if outs: x, v, r = outs[0]; o |= {'t1': x['t1']} | ({'v': v, 'res': r} if v else {'no': r, 'err': x['d'].get('error')})
    if WHOLE: ck('A3 U28 writes end', outs, o['id'], o['t'], o['kind'], o['t0'], len(o['tries']), o['tries'][-1:])
    NOTE[f"{o['kind']} {'saved' if 'v' in o else o.get('no', 'open')}"] += 1
for e in E['many']:
    for i, (t, st) in enumerate(zip(e['tables'], e['sts'])):
        if any(u == t and isopen(s) and s != 429 for u, s in zip(e['tables'][:i], e['sts'])): NOTE['edits answered behind an open one'] += not isopen(st)

def edits(m, v, ops, fd, between):
    t, now = m.t, m.states[-1]; ids = ids_of(now.columns); shown = collections.defaultdict(list); named = {e[1] for o in ops for e in o['eds']}
    for c in fd or (): shown[c[2]].append(c)
    if fd is not None: ck('R16 T9 changes', named == set(shown) and all(any(o['id'] == c[4] and any(e[1] == c[2] for e in o['eds']) for o in ops) or m.shape.purged and not c[4] for c in fd), t, v, fd, [(o['id'], o['eds']) for o in ops])
    for o in ops: ck('W15 CO1 no edit of a missing column', {c for e in o['eds'] for c in e[2] or ()} <= {'pad', *dict(now.columns).values()}, t, v, o['id'], o['eds'], now.columns)
    for k in named:
        mine = [o for o in ops if any(e[1] == k for e in o['eds'])]; file_row = ROWS[now.file[k]]; c = shown[k][-1] if shown[k] else None; ends = {}
        for s0, order in itertools.product(m.key_states[k][-1], itertools.permutations(mine)):
            if any(b['id'] in a.get('follows', ()) for a, b in itertools.combinations(order, 2)): continue
            s = s0
            for o in order:
                if s and 'expect' in o and not fits(o['expect'], s[0], tuple((ident(n), n) for n, _ in o['expect'] or ())): s = None
                for e in o['eds']:
                    if s and e[1] == k: s = step(s, e, file_row, ids)
                s and between[k, v].add(s[0])
            if s and (not c or not c[4] or c[4] == order[-1]['id']): ends[s] = order
        ck('W9 W11 W12 ME3 conditions and order', ends, t, v, k, m.key_states[k][-1], [(o['id'], o['eds'], o.get('expect', '-')) for o in mine], c)
        if c and c[1] in ('put', 'delete') and ends:
            fit = {s: x for s, x in ends.items() if fits(c[3], s[0], now.columns)}
            if ck('R16 T9 changes', fit, t, v, k, c, 'not', set(ends), now.columns): ends = fit
        m.edited[k] += [(v, e) for o in next(iter(ends.values()), mine) for e in o['eds'] if e[1] == k]; m.put(k, v, set(ends) or m.key_states[k][-1])

def upload(m, v, o, acked, news):
    t, r, kind, old = m.t, o['res'], o['kind'], m.states[-1]; b = r.get('base'); where = (t, v, o['id'], kind, o.get('how', ''), o['t1']); exact = not m.shape.purged; ids = ids_of(old.columns)
    if kind == 'columns': return m.change_columns(v, o['change'])
    since = o.get('of', b)
    ck('N5 V2 conflicts', not [x for x in news if x[0] > since and (kind != 'merge' or x[1] != 'replace') and not ('of' in o and x[2])], *where, b, news[-2:])
    if kind == 'undo_columns': NOTE['columns brought back'] += 1; return m.change_columns(v, inverse(dict(m.changes)[o['of']]), o['of'])
    if kind != 'undo': ck('U2 base', acked(o['t0']) <= b < v and all(x['d']['base'] == b or m.shape.purged and kind == 'merge' for x in o['tries'] if x['step'] in ('open', 'review') and x['st'] == 200), *where, b, acked(o['t0']))
    NOTE['uploads across a change of columns'] += any(x > since for x, _ in m.changes); size = lambda f: len(f) - f.count(0)
    if kind == 'merge':
        left = m.merge(v, o); NOTE['superseded merges'] += bool(left); ck('MS7 N1 the later opening wins', len(left) == r.get('superseded_rows', 0), *where, r, len(left))
        exact and ck('U19 U34 counts', (r['rows'], r['previous_rows']) == (size(m.states[-1].file), size(old.file)), *where, r, size(m.states[-1].file), size(old.file))
    elif kind == 'replace':
        new, sent, keeps, overwritten = m.replaced(o, b, v - 1); later = sum(x > b for x, _, _ in m.merges); m.commit(v, new, m.keys); against = collections.Counter(overwritten.values())
        NOTE['replaces over merges'] += bool(later); NOTE['repeats'] += bool(r.get('repeat')); NOTE['approvals'] += bool(o.get('review')); NOTE['rows kept for merges'] += keeps[True]; NOTE['replaces over edits'] += bool(r['rebased_edits'])
        ck('N2 rebased_merges', r.get('rebased_merges', 0) == later, *where, r, later); ck('U19 N4 MS5 counts', r['rows'] == size(sent), *where, r, size(sent))
        if exact:
            ck('MS4 kept_merged_rows', keeps[True] <= r.get('kept_merged_rows', 0) <= keeps[True] + keeps[None], *where, r, keeps)
            prior = max([x[0] for x in news if x[1] == 'replace'], default=0); least = sum(bool(x) and old.stamps[k].version > prior for k, x in overwritten.items())
            ck('MS4 overwritten_merged_rows', least <= r.get('overwritten_merged_rows', 0) <= against[True] + against[None] or not m.shape.merge_hours and news[-1][1] != 'replace', *where, r, least, against)
            ck('V3 MS2 a repeat is the last file', not r.get('repeat') or not any(differs(*p, ids) for p in set(zip(old.file, new.file))), *where, r)
        if m.shape.max_changed and not r.get('created') and not o.get('review') and not o.get('allow_large_change'):
            share = m.changed_share(o, b, v); ck('RV7 MS5 max_changed_percent holds', share[0] <= m.shape.max_changed, *where, share, r)
    else: m.go_back(v, o['of'] - 1 if kind == 'undo' else o['to'], since, kind == 'undo')
    if kind != 'merge': news.append((v, kind, r.get('repeat')))
    if kind in ('merge', 'replace'): ck('U5 B3 no edit overwritten', not r['overwritten_edits'] and (m.shape.columns or not r.get('settled_edits')), *where, r)

def refusal(m, o, lo, hi, news, between, expired, ops):
    why = o['no']; lo0 = lo
    columns_moved = any(x['kind'] in ('columns', 'undo_columns', 'undo', 'restore') and 'v' in x and x['t0'] < o['t1'] and x['t1'] > o['t0'] - 60 for x in ops) and m.shape.columns
    if why in ('unknown_column', 'schema_mismatch'):
        names = {c for e in o.get('eds', ()) for c in e[2] or () if c[0] == 'c'} | set(o.get('cols', ())); had = [{n for c, n in m.at(v).columns if c[0] == 'c'} for v in range(lo, hi + 1)]
        return columns_moved if o['kind'] == 'columns' else any(not names <= h if o['kind'] == 'edit' else names != h for h in had)
    if o['kind'] == 'edit':
        could = lambda k: {r for v in range(lo, hi + 1) for r in [*m.rows(k, v), *between.get((k, v), ())]}
        if why == 'row_not_found': return any(e[0] == 'patch' and (None in could(e[1]) or any(x[1] == e[1] and x[0] in ('delete', 'clear') for x in o['eds'])) for e in o['eds'])
        return why == 'row_changed' and 'expect' in o and any(not fits(o['expect'], r, m.at(v).columns) or ANY in dict(r or ()).values() for r in could(o['eds'][0][1]) for v in range(lo, hi + 1))
    if why == 'too_many_changed': return not o.get('allow_large_change') and not o.get('review') and m.shape.max_changed and any(m.changed_share(o, v, hi)[1] > m.shape.max_changed for v in [lo, *(x for x in m.versions if lo < x <= hi)])
    if why == 'version_expired': return o['kind'] in ('undo', 'restore', 'undo_columns') and expired(o.get('to') or o['of'] - 1, o['t1'])
    loses = lambda v: {ident(c) for x in range(lo + 1, hi + 1) for edits in m.edited.values() for y, e in edits if y == x for c in e[2] or () if c[0] == 'c'} - ids_of(m.at(v).columns)
    if why == 'conflict' and o['kind'] == 'restore' and loses(o['to']): return True    # U16: a later edit wrote a column that would go
    overtaken = any(o.get('of', lo0) < x[0] <= hi and (o['kind'] != 'merge' or x[1] != 'replace') for x in news)
    if why == 'conflict': return o['kind'] == 'purge' or overtaken or o['kind'] in ('restore', 'undo') and (m.shape.columns and columns_moved or o['kind'] == 'restore' and any(lo < x <= hi for x in m.versions))
    return why == 'upload_closed' and o.get('review') and overtaken

def table(t):
    m = Table(t); ops = [o for o in OPS.values() if o['t'] == t]; mine = lambda k: BY[k].get(t, ()); at = collections.defaultdict(list); feed = {}; news = []; between = collections.defaultdict(set)
    for o in ops:
        if 'v' in o: at[o['v']].append(o)
    for e in mine('changes'):
        feed |= {v: [] for v in range(e['after'] + 1, e['v'] + 1)}
        for c in e['ch']: feed[c[0]].append(c)
    last = max([*at, *feed])
    if not WHOLE: last = min([v - 1 for v in range(1, last + 1) if v not in at] + [last]) - 20    # a record that is still being made
    acked = High((o['t1'], o['v']) for o in ops if 'v' in o)
    begun = list(itertools.accumulate((max([o['t0'] for o in at.get(v, ())], default=0) for v in range(1, last + 1)), max)); possible = lambda x: bisect.bisect_right(begun, x)
    expired = lambda v, when: m.shape.purged or sum(v < x[0] <= possible(when) and not x[2] for x in news) + sum(o['kind'] == 'undo_columns' and v < o.get('v', 0) for o in ops) > 3 or v < last and begun[v] < when - 120
    for v in range(1, last + 1):
        here = at.get(v, []); fd = feed.get(v)
        if not ck('W2 B4 W7 one history, of acknowledged writes', here and (len(here) < 2 or all(o['kind'] == 'edit' for o in here)), t, v, [o['id'] for o in here], fd): continue
        if here[0]['kind'] == 'edit': edits(m, v, here, fd, between)
        else: upload(m, v, here[0], acked, news)
    reads = mine('read'); good = [e for e in reads if e['rows'] and e['v']]; seen = High((e['t1'], e['v']) for e in good)
    for o in ops:
        if 'v' in o:
            ck('W2 B1 real time', o['v'] > max(acked(o['t0']), seen(o['t0'])), t, o['id'], o['v'])
            for p in o.get('follows', ()): ck('ME3 saved in their order', OPS[p].get('v', 0) <= o['v'], t, o['id'], o['v'], 'before', p, OPS[p].get('v'), o['t0'], [(x['n'], x['st']) for x in o['tries']], [(x['n'], x['st']) for x in OPS[p]['tries']])
        elif o.get('no', 'done') != 'done' and (WHOLE or possible(o['t1']) < last):
            lo, hi = acked(o['t0']), possible(o['t1'])
            ck('W20 RV7 refusals have a cause', refusal(m, o, lo, hi, news, between, expired, ops), t, o['id'], o['kind'], o['t0'], o['t1'], lo, hi, o.get('eds', o.get('cols', '')), o.get('to', o.get('of', '')), o['err'], [(x['step'], x['st']) for x in o['tries']][-10:])

    previews = {}
    def view(e):
        "The state that a read is of, and each key's possible rows."
        if e['via'] != 'review': return m.at(e['v']), lambda k: m.rows(k, e['v'])
        if (e['of'], m.versions[bisect.bisect(m.versions, e['v']) - 1]) != previews.get('of'): previews.update(of=(e['of'], m.versions[bisect.bisect(m.versions, e['v']) - 1]), state=m.replaced(OPS[e['of']], e['base'], e['v'])[0])
        s = previews['state']; return s, lambda k: {meet(x, ROWS[s.file[k]])[0] for x in m.edits_at(k, e['v'])} if k in m.key_states else (ROWS[s.file[k]],)
    by = collections.defaultdict(list); starts = {n: sorted(s['t'] for s in E['start'] if s['n'] == n) for n in {e['n'] for e in reads}}; fixed = {}; tags = {}; pipes = {}
    for e in good:
        if e['via'] not in ('hist', 'review', 'FOLLOW'): by['copy', e['copy']].append((e['t1'], e['v'])); by[e['n'], bisect.bisect(starts[e['n']], e['t1'] - .3)].append((e['t1'], e['v']))
    high = collections.defaultdict(lambda: High(()), {k: High(p) for k, p in by.items()})
    for e in reads:
        v, via = e['v'], e['via']; where = (t, e['n'], via, e['t0'], e['t1'], 'v', v, 'min', e['tok'], 'copy', e['copy'], 'stale', e['stale'])
        if via in ('java', 'local'): ck('C8 a lookup ends by its deadline~', e['t1'] - e['t0'] < 3, *where, e['code'])
        if not e['rows']:
            c = e['code']; NOTE['lookup ' + (c if e['st'] else 'no reply')] += 1
            if e['st']: ck('W20 R7 R11 H6 lookups fail rightly', c in ('unavailable', 'too_many_requests', 'ask_again', 'no_reply') or c == 'version_not_reached' and (e['tok'] or via == 'java' or via == 'local') or via == 'hist' and c == 'version_expired' and expired(e['tok'], e['t1'])
                           or via == 'review' and c in ('upload_closed', 'conflict') and any(x[0] > e['base'] for x in news), *where, c, e['msg'])
            if via not in ('hist', 'review') and c != 'ask_again' and e['tok'] <= acked(e['t0'] - 3) and calm(e['t0'], e['t1']): ck('A10 lookups go on in calm~', False, *where, c, e['msg'])
            continue
        if not v:
            k = e['ks'][0]; hi = possible(e['t1']); lo = max(1, high[e['n'], bisect.bisect(starts[e['n']], e['t1'])](e['t0']))
            hi >= last or ck('R1 R11 misses without a version', any(None in m.rows(k, x) for x in range(lo, hi + 1)), *where, k, lo, hi); continue
        if v > last: WHOLE and ck('B2 W1 no version is lost', False, *where); continue
        state, rows = view(e); wrong = [(k, r, 'not', rows(k)) for k, r in zip(e['ks'], e['rows']) if not any(fits(r, x, state.columns) for x in rows(k))]; NOTE['rows looked up'] += len(e['ks']); NOTE['answers by ' + via] += 1
        name = {'hist': 'R15 history lookups', 'review': 'RV2 RV3 rows in review', 'FOLLOW': 'FO1 followed rows', 'local': 'LT1 local rows', 'BATCH': 'BA1 BATCH rows', 'MGET': 'R10 MGET rows'}.get(via, 'R1 R6 B6 B11 H5 U1 U3 U6 U33 U39 U40 MS1 MS3 MS6 MS8 CO1 CO2 CO3 exact lookups')
        ck(name, not wrong and v <= possible(e['t1']), *where, len(wrong), 'of', len(e['ks']), wrong[:2], state.columns)
        if via == 'review': ck('RV2 RV3 rows in review', v >= acked(e['t0']), *where); continue
        for k, r in zip(e['ks'], e['rows']):
            if len(x := rows(k)) > 1 or any(ANY in dict(y or ()).values() for y in x): NOTE['rows with an open cell'] += 1; ck('R1 one row for a version', fixed.setdefault((k, v), r) == r, *where, k, r, fixed[k, v])
        if via == 'hist': continue
        e['tok'] and ck('R3 B8 FO2 min_version', v >= e['tok'], *where)
        if via == 'FOLLOW': continue
        if e.get('etag'): ck('W12 etags', tags.setdefault((e['ks'][0], e['etag'], state.columns), e['rows']) == e['rows'], *where)
        e['copy'] and ck('R2 B7 a copy goes forward', v >= high['copy', e['copy']](e['t0']), *where, 'after', high['copy', e['copy']](e['t0']))
        h = high[e['n'], bisect.bisect(starts[e['n']], e['t1'])](e['t0'])
        if e['n'] in M['serving']: ck('R22 G4 a serving process goes forward', v >= h, *where, 'after', h)
        elif via in ('java', 'local'): ck('C3 LT2 a client goes forward', v >= h, *where, 'after', h)
        if 'pipe' in e:
            pipe, place = e['pipe']; before = max([x for p, x in pipes.get(pipe, ()) if p < place], default=0); pipes.setdefault(pipe, []).append((place, v)); ck('R9 R22 a pipeline goes forward', v >= before, *where, 'after', before)
        old = v < acked(e['t0'] - 5); NOTE['stale answers'] += bool(e['stale']); NOTE['answers over 5 s old'] += old
        ck('LT3 local labels' if via == 'local' else 'R4 B10 RZ3 stale labels', e['stale'] or not old, *where, 'but', acked(e['t0'] - 5))
        calm(e['t0'], e['t1']) and ck('B9 R4 copies follow in calm~', not old, *where)
    for e in mine('other'):
        ck('W20 R18 other reads fail rightly', e['st'] in (0, 503, 429) or e['st'] == 410 and (m.shape.purged or e['asked'] and expired(e['asked'], e['t0'] + 40)) or e['what'] == 'review' and e['st'] == 409, t, e['what'], e['n'], e['t0'], e['st'], e['asked'], e['err'])
    for e in mine('whole'):
        if e['v'] > last: WHOLE and ck('B2 W1 no version is lost', False, t, e['via'], e['v']); continue
        (state, rows), f, kinds = view(e), unzip(e['file']), e['kinds']; wrong = [(k, kinds[f[k]], rows(k)) for k in m.keys if not any(fits(kinds[f[k]], x, state.columns) for x in rows(k))]; z = m.shape.size
        if pairs := {p for p in set(zip(f[EDITED:z], state.file[EDITED:z])) if not fits(kinds[p[0]], ROWS[p[1]], state.columns)}: wrong += [(k, kinds[f[k]], ROWS[state.file[k]]) for k in range(EDITED, z) if (f[k], state.file[k]) in pairs]
        name = {'export': 'F15 R15 U38 exports', 'final': 'B2 W1 A6 the tables at the end', 'review': 'RV2 RV3 rows in review', 'mirror': 'CH1 I6 changes with rows', 'FOLLOW': 'FO1 followed rows', 'recovered': 'O1 O2 Q2 recovered tables'}[e['via']]
        ck(name, not wrong and not e['twice'] and (e['v'] == e['asked'] if e['asked'] else e['via'] in ('mirror', 'FOLLOW') or e['v'] >= acked(e['t0'])), t, e['via'], e['n'], e['t0'], e['v'], e['asked'], acked(e['t0']), len(wrong), wrong[:3], state.columns)
    WHOLE and ck('B2 W1 A6 the tables at the end', any(e['via'] == 'final' and e['v'] == last for e in mine('whole')), t, 'was not read back')
    for e in mine('head'):
        if (v := e['d']['version']) <= last:
            s = m.at(v); n = len(s.file) - s.file.count(0) - sum(bool(s.file[k]) for k in m.keys); lo = n + sum(None not in m.rows(k, v) for k in m.keys); hi = n + sum(m.rows(k, v) != {None} for k in m.keys)
            ck('R19 GET T', v >= acked(e['t0']) and lo <= e['d']['rows'] <= hi and set(e['d']['columns']) == {'k', 'pad', *dict(s.columns).values()}, t, e['t0'], v, e['d']['rows'], lo, hi, e['d']['columns'], s.columns); NOTE['seen in shards'] += e['d']['shards'] > 1
    for e in mine('inspect'): ck('R20 inspect', all(c['matches'] is not False for c in e['d']['copies']), t, e['t0'], e['d']['version'], e['d']['copies'])
    NOTE['versions'] += last
    if A.key:
        k, lo, hi = A.key
        for v in range(lo, hi + 1):
            o = (at.get(v) or [{}])[0]; eds = [e for x, e in m.edited[k] if x == v]
            if eds or v in m.versions and (o['kind'] != 'merge' or k in o['rows']):
                print(v, clock(o['t1']), o['id'], o['kind'], 'base', o['res'].get('base'), {x: o[x] for x in ('how', 'of', 'to', 'change', 'cols', 'review', 'overwrite_merges') if x in o}, 'repeat' * bool(o['res'].get('repeat')),
                      'sent', o['rows'][k] if 'rows' in o else unzip(o['file'])[k] if 'file' in o else '-', eds, 'file', ROWS[m.at(v).file[k]], m.edits_at(k, v) if k in m.key_states else '')

def floods():
    rows = {e['t']: e['rows'] for e in E['flooded']}; listed = collections.defaultdict(list)
    for e in E['flood_feed']:
        for v, k in e['ch']: listed[k].append(v)
    for e in E['flood'] if rows else ():
        for k, tries in e['tries'].items():
            st, v = tries[-1]; there = rows[e['t']].get(k); where = (e['t'], e['how'], k, e['t1'], tries, there, listed[k]); NOTE['429 in a surge'] += sum(s == 429 for s, _ in tries)
            if st == 200: ck('W4 ME2 OV2 saved once under overload', there == k and listed[k] in ([], [v]), *where)
            else: ck('W7 OV2 S12 a 429 wrote nothing', all(s == 429 for s, _ in tries) and not there and not listed[k], *where)
    for e in E['surge']:
        for c, n in e['got'].items(): NOTE['surge lookups ' + c.lower()] += n; ck('OV3 R11 pipelines under overload', c in ('answered', 'TOO_MANY_REQUESTS', 'UNAVAILABLE'), c)

BY = collections.defaultdict(lambda: collections.defaultdict(list))
for k in 'changes', 'read', 'other', 'whole', 'head', 'inspect':
    for e in E[k]: BY[k][e['t']].append(e)
for t in [A.table] if A.table else TABLES: table(t)
if A.key: sys.exit()
floods()
for e in E['fact']: ck(e['id'], e['ok'], e['t'], *e['why'])
import leases; leases.check(E, M, ck, NOTE)
for e in E['fault']: ck('A1 A2 A6 G1 the cluster comes back', e['ok'], e['t0'], e['what'])
for e in E['frame']: NOTE['frame ' + e['kind'].lower()] += 1
for e in E['crash']: ck('- a client met a reply that it could not read', False, e['t'], e['text'][-900:])
ck('- the record is whole', WHOLE)
for via in ['get', 'multi', 'LOOKUP', 'MGET', 'BATCH', 'FOLLOW', 'review'] + ['java', 'local'] * ('java' not in M['without']): A.table or ck('- the record has every kind of lookup', NOTE['answers by ' + via], via)
kinds = collections.Counter(w[0] for f in E['fault'] for w in f['what']); ids = {w for name in N for w in name.split() if w[0].isupper() and w[-1].isdigit()}
print('held:', '; '.join(f'{k} {n}' for k, n in sorted(N.items()) if not BAD[k])); print('\nseen:', '; '.join(f'{k} {n}' for k, n in sorted(NOTE.items()) if n))
print(f"\ncommit {M['commit']}, seed {M['seed']}: {len(E['try'])} attempts to write, {len(E['read'])} lookups, {len(E['whole'])} whole tables, {len(E['fact'])} facts, {len(E['stall'])} stalls of the recorder")
print(sum(kinds.values()), 'faults:', dict(kinds)); print(len(ids), 'promises:', *sorted(ids))
for k, b in sorted(BAD.items()):
    if b: print('SLOW' if k.endswith('~') else 'BROKEN', k, len(b), 'of', N[k]); [print('    ', x[:1100]) for x in b[:1 if k.endswith('~') else A.show]]
broken = [k for k, b in BAD.items() if b and not k.endswith('~')]; print('FAILED' if broken else 'PASSED'); sys.exit(bool(broken))
