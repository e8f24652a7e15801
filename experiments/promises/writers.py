"""Edits, replaces, reviews, merges, undos, restores, purges and changes of columns, on the tables that the model follows."""
import array, gzip, json, os, subprocess, zlib
from net import code
from readers import akey, ekey, export, look, note
from shape import *
from wire import *
DONE, FILES, COLUMNS = [], {}, {}

def columns(t, fresh=False):
    "The added columns, as this client last saw them."
    if TABLES[t].columns and (fresh or now() - COLUMNS.get(t, (0,))[0] > 1.5):
        st, d, _ = W.C.r(pick(), 'GET', T(t), t=1.5)
        if st == 200: COLUMNS[t] = now(), [c for c in d['columns'] if c[0] == 'c']
    return COLUMNS.get(t, (0, []))[1]

def some_edit(t, verb=None, k=None):
    verb = verb or ch(('put', 'put', 'patch', 'patch', 'patch', 'patch', 'delete', 'clear', 'clear')); k = ekey(t) if k is None else k; tag = f'e{nid()}'; cs = columns(t)
    if TABLES[t].purged and verb in ('clear', 'delete'): verb = 'clear' if k % 3 == 0 else 'delete'
    names = ('f', 'pad', 'a', 'b', *cs) if verb == 'put' else (ch('ab'), *(c for c in cs if rnd() < .4))
    return verb, k, {c: tag for c in names} if verb[0] == 'p' else None
def as_json(verb, k, row): return {'op': verb, 'key': f'k{k}'} | ({'row': row} if row else {})
def row_request(t, verb, k, row, h=None): return verb.upper(), T(t) + f'/rows/k{k}', row, h

def edit(t):
    x = rnd(); h = {}; more = {}; eds = [some_edit(t) for _ in range(random.randint(2, 5) if x < .12 else 1)]
    if x > .85 and eds[0][0] != 'clear' and (e := look(pick(), t, [eds[0][1]], via='get', wait=1))['rows']:
        more = {'expect': e['rows'][0]}; h = {'If-Match': e['etag']} if e['rows'][0] else {'If-None-Match': '*'}
        if not e['rows'][0]: eds = [some_edit(t, 'put', eds[0][1])]
    op = begin(t, 'edit', eds=eds, **more)
    rq = ('POST', T(t) + '/edits', {'edits': [as_json(*e) for e in eds]}, None) if len(eds) > 1 or eds[0][0] == 'clear' else row_request(t, *eds[0], h)
    insist(op, *rq, t=2, hasty=.02 * (rnd() < .1)); DONE.append((op, rq))
    if rnd() < .08: o, q = ch(DONE[-300:] if rnd() < .5 else DONE); attempt(o, *q, t=1.5)

def many_edits():
    "POST /v1/edits. Those with an open outcome are sent again in their order, and some later by their row's own route."
    todo = []; last = {}
    for _ in range(ch((1, 3, 8, 25))):
        t = ch(SMALL) if rnd() < .7 else ch(list(TABLES)); e = some_edit(t); op = begin(t, 'edit', eds=[e], follows=tuple(last.setdefault(t, []))); last[t].append(op['id'])
        todo.append((op, as_json(*e) | dict(zip(('tenant', 'table'), t.split('/'))) | {'idempotency_key': op['id'], 'actor': op['id']}))
        if e[0] != 'clear': op['again'] = row_request(t, *e)
    ops = [o for o, _ in todo]; wait = random.uniform(.002, .03) if rnd() < .15 else 4
    while todo and not late():
        n = pick(); t0 = now(); st, d, _ = W.C.r(n, 'POST', '/v1/edits', {'edits': [e for _, e in todo]}, t=wait, h={'Almanac-Timeout-Ms': ch('159')} if rnd() < .1 else None); left = []; wait = 4
        results = d['results'] if st == 200 else [d] * len(todo); sts = [200 if 'version' in r else r['error'].get('status', r.get('status', st)) for r in results]
        if st == 200: rec('many', t0=t0, n=n, tables=[o['t'] for o, _ in todo], sts=sts)
        for x, r, s in zip(todo, results, sts, strict=True):
            rec('try', id=x[0]['id'], step='main', n=n, t0=t0, t1=now(), st=s, d=r); saw(x[0]['t'], r.get('version'))
            if isopen(s): left.append(x)
        if todo := left: W.shun[n] = now() + 2; time.sleep(.1)
    if rnd() < .3 and 'again' in (op := ch(ops)): attempt(op, *op['again'], t=1.5)

def body(t, f, keys, merge, cs):
    w = TABLES[t].width; names = [*FIXED, *cs]; tails = {}; end = ',0\n' if merge else ch(('\n',) * 6 + ('\r\n',)); form = ch(('%s',) * 6 + ('"%s"',))
    if rnd() < .15: random.shuffle(names)
    if rnd() < .15: keys = [*keys, *random.sample(keys, min(3, len(keys)))]    # identical rows count once
    def tail(g): tails[g] = x = ','.join(form % cell(c, g) for c in names) + end; return x
    rows = [f'k{k},{POOL[(o := (k * 7919 + g * 104729) % 7999000):o + w]},{tails.get(g) or tail(g)}' if (g := f[k]) else f'k{k},{"," * len(names)},1\n' for k in keys if merge or f[k]]
    return (','.join(['k', 'pad', *names] + ['del'] * merge) + '\n' + ''.join(rows)).encode()

def review(op, t, d):
    "Reads an upload that is in review, and then approves or aborts it."
    U = T(t) + '/uploads/' + d['upload']
    for _ in range(ch((1, 2, 4))):
        time.sleep(ch((0, .5, 1.5))); n = pick(); t0 = now(); ks = [akey(t) for _ in range(80)]
        st, r, _ = W.C.r(n, 'POST', U + '/lookup', {'keys': [f'k{k}' for k in ks]}, t=15); note(n, t, ks, 0, 'review', t0, st, r, of=op['id'], base=d['base'])
    if rnd() < .4: export(t, path=U, via='review', of=op['id'], base=d['base'])
    if rnd() < .8: return insist(op, 'POST', U + '/approve', key='-a', t=30, hasty=.3 * (rnd() < .3))
    insist(op, 'DELETE', U, key=None, step='reject'); return 409, {}

def by_command(op, t, content, opts):
    "almanac upload, which is killed now and then, and run again until it knows the outcome."
    C = W.C; path = f'{C.dir}/{op["id"]}.csv'; open(path, 'wb').write(content); patience = random.uniform(2, 8) if rnd() < .3 else 120; st, d = 0, {}
    while isopen(st) and not late():
        t0 = now(); urls = ','.join(C.nodes[pick()]['url'] for _ in range(3))
        try: r = subprocess.run(C.cli('upload', t, path, '--url', urls, '--token-file', C.dir + '/admin.token', '--json', '--idempotency-key', op['id'], '--allow-shrink', *('--' + o.replace('_', '-') for o in opts)),
                                capture_output=True, text=True, timeout=patience, env=os.environ | {'XDG_STATE_HOME': C.dir + '/state'})
        except subprocess.TimeoutExpired: patience = 120; continue
        rec('fact', id='C12 C14 C18 C19 C35 the command ends in a known way', ok=r.returncode in (0, 4, 5, 7, 8), t=now(), why=(op, r.returncode, r.stdout[-400:], r.stderr[-400:]))
        st = {0: 200, 4: 409, 5: 400}.get(r.returncode, 0); d = json.loads(r.stdout or r.stderr.strip().split('\n')[-1]) if st else {}
        rec('try', id=op['id'], step='main', n='command', t0=t0, t1=now(), st=st, d=d); saw(t, d.get('version'))
    os.remove(path); return st, d

def send(t, f, keys, merge, **about):
    opts = {} if merge else {o: True for o, p in (('overwrite_merges', .3), ('review', .2), ('allow_large_change', .6)) if rnd() < p and ('FIRST', t) in FILES}
    q = '&'.join(['delete_column=del' if merge else 'allow_shrink=true', *(o + '=true' for o in opts)]); z = len(keys); t0 = now(); cs = columns(t, True)
    by_cli = not merge and 'review' not in opts and TABLES[t].size > 100000 and rnd() < .3
    n = 0 if by_cli or rnd() < (.6 if merge else .4) else min(z, random.randint(1, 5)); bodies = [body(t, f, keys[i * z // max(n, 1):(i + 1) * z // max(n, 1)], merge, cs) for i in range(max(n, 1))]
    op = begin(t, 'merge' if merge else 'replace', parts=n, cols=cs, cols_at=COLUMNS.get(t, (t0,))[0], **opts, **about); step = 'review' if 'review' in opts else 'main'
    if by_cli: return by_command(op, t, bodies[0], opts)
    if rnd() < .15: bodies = [gzip.compress(b, 1) for b in bodies]
    if not n:
        rq = ('POST', T(t) + ('/merge?' if merge else '/replace?') + q, bodies[0]); st, d = insist(op, *rq, t=15 if merge else 40, hasty=(.1 if merge else 1) * (rnd() < .2), step=step)
        if st == 200 and step == 'review': st, d = review(op, t, d)
        if rnd() < .2 and not isopen(st) and d: attempt(op, *rq, t=10)
        return st, d
    st, d = insist(op, 'POST', T(t) + '/uploads?' + q + '&mode=merge' * merge, key='-o', step='open', t=4)
    if st != 200: return st, d
    U = T(t) + '/uploads/' + d['upload']; res = {}
    def part(i):
        if rnd() < .12 and z > 3:    # a wrong part first, and then its correction
            wrong = keys[i * z // n:(i + 1) * z // n][:ch((50, 20000))]
            insist(op, 'PUT', f'{U}/parts/{i + 1}', body(t, dict.fromkeys(wrong, 9999999), wrong, merge, cs) if rnd() < .5 else bodies[(i + 1) % n], key=f'-w{i}', step='wrong', t=25)
        res[i] = insist(op, 'PUT', f'{U}/parts/{i + 1}', bodies[i], key=f'-p{i}', step='part', t=25, hasty=.5 * (rnd() < .15))
    if rnd() < .3: [part(i) for i in random.sample(range(n), n)]
    else: together((part, i) for i in range(n))
    for st, d in res.values():
        if st != 200: insist(op, 'DELETE', U, key=None, step='abort'); return st, d
    time.sleep(ch((0, 0, 0, 1, 4)))
    if step == 'review' or rnd() < .7:
        st, d = insist(op, 'POST', U + '/commit', {'parts': n}, t=20, hasty=.5 * (rnd() < .3), step=step)
        return review(op, t, d) if st == 200 and step == 'review' else (st, d)
    st, d = insist(op, 'POST', U + '/commit?wait=false', {'parts': n}, step='accept')
    while (st == 202 or d.get('state') in ('open', 'building', 'staging')) and not late(): time.sleep(.3); st, d = insist(op, 'GET', U, key=None, step='watch')
    return (200, d['result']) if d.get('result') else (200 if 'version' in d else 409, d)

def merger(t):
    S = FILES[t]; size = TABLES[t].size; g = nid(); n = min(size // 8, ch((1, 5, 40, 40, 400, 400, 6000 if rnd() < .4 else 3)))
    ks = list({akey(t, merged=True) for _ in range(n)}); f = {k: 0 if (x := rnd()) < .25 else S['file'][k] if x < .4 else g for k in ks}
    st, d = send(t, f, ks, True, rows=f)
    if st == 200:
        S['merged'].append(f)
        if rnd() < .02: undo(t, d, 'undo')
def undo(t, d, kind): return insist(begin(t, kind, of=d['version']), 'POST', T(t) + f'/uploads/{d["upload"]}/undo', t=20, hasty=.2 * (rnd() < .3))

def replace(t):
    S = FILES.setdefault(t, {'merged': []}); size = TABLES[t].size; x = rnd(); g = nid(); how = 'whole' if 'file' not in S or x < .2 else 'same' if x < .32 else 'nightly'
    if how == 'whole': f = array.array('i', [g]) * size + array.array('i', [0]) * EXTRA
    else:
        f = array.array('i', S['file']); ms, S['merged'] = S['merged'], []
        for m in ms if rnd() < .5 else ():
            for k, y in m.items(): f[k] = y
    if how != 'same':
        for k in random.sample(range(size), max(3, int(size * ch((.001, .01, .01, .04, .12, .19, .3))))) + [akey(t) for _ in range(40)]: f[k] = 0 if rnd() < (.3 if k < 2000 else .08) else g
    keys = range(size + EXTRA)
    if rnd() < .2: keys = random.sample(keys, len(keys)); how += ' shuffled'
    st, d = send(t, f, keys, False, file=zlib.compress(f.tobytes(), 1), how=how)
    if st == 200:
        S['file'] = f
        if not d.get('repeat') and not d.get('created'): S['last'] = d

def create(t):
    while 'file' not in FILES.get(t, ()): replace(t)
    FILES['FIRST', t] = True; b = {'merge_hours': TABLES[t].merge_hours, 'max_changed_percent': TABLES[t].max_changed}
    insist(begin(t, 'conf'), 'PATCH', T(t), b, step='conf')

def uploader(t):
    S = FILES[t]; x = rnd()
    if x < .78: replace(t)
    elif x < .86 and 'last' in S:
        st, d = undo(t, S['last'], 'undo')
        if st == 200: S['last'] = d
    elif x < .9:
        to = max(1, LATEST[t].value - random.randrange(ch((10, 200)))); st, d = insist(begin(t, 'restore', to=to), 'POST', T(t) + '/restore', {'version': to}, t=20)
        if st == 200: S['last'] = d
    elif TABLES[t].purged: insist(begin(t, 'purge'), 'POST', T(t) + '/purge', t=40, step='conf')
    else: insist(begin(t, 'conf'), 'PATCH', T(t), {'copies': ch((2, 2, 3))} if rnd() < .5 else {'shards': ch((1, 2, 4, 8, 16))}, step='conf')

def change_columns(t):
    cs = columns(t, True); b = {}; free = random.sample(cs, len(cs))
    if free and rnd() < .25 + .15 * len(cs): b['remove'] = [free.pop()]
    if free and rnd() < .6: b['rename'] = {free[0]: f'{ident(free[0])}_{nid()}'}
    if not b or len(cs) < 3 and rnd() < .5: b['add'] = [f'c{nid()}']
    st, d = insist(begin(t, 'columns', change=b), 'POST', T(t) + '/columns', b, t=10, hasty=.05 * (rnd() < .2)); columns(t, True)
    if st == 200 and rnd() < .25: time.sleep(ch((0, 1))); undo(t, d, 'undo_columns'); columns(t, True)

def flood():
    "During a surge: many edits and small merges, each of a new key. Half of those that get only 429s are given up."
    if SURGE.value < now(): return time.sleep(.2)
    t = ch(('flood/a', 'flood/b', 'v/flood')); tenant, table = t.split('/'); how = ch(('many', 'many', 'one', 'batch', 'merge'))
    ids = [f'x{nid()}_{i}' for i in range({'many': ch((30, 600)), 'one': 1, 'batch': 50, 'merge': 3}[how])]; tries = {i: [] for i in ids}; todo = ids; give_up = rnd() < .5
    while todo and not late():
        n = pick(); h = {'Almanac-Timeout-Ms': str(ch((2, 20, 200)))} if rnd() < .4 else None
        if how == 'many':
            st, d, H = W.C.r(n, 'POST', '/v1/edits', {'edits': [{'tenant': tenant, 'table': table, 'idempotency_key': i, 'op': 'put', 'key': i, 'row': {'v': i}} for i in todo]}, h=h, t=5)
            got = [(200, r['version']) if 'version' in r else (r['error']['status'], None) for r in d['results']] if st == 200 else [(st, None)] * len(todo)
        else:
            rq = {'one': ('PUT', T(t) + '/rows/' + ids[0], {'v': ids[0]}), 'batch': ('POST', T(t) + '/edits', {'edits': [{'op': 'put', 'key': i, 'row': {'v': i}} for i in ids]}),
                  'merge': ('POST', T(t) + '/merge', ('k,v\n' + ''.join(f'{i},{i}\n' for i in ids)).encode())}[how]
            st, d, H = W.C.r(n, *rq, key=ids[0], h=h, t=8); got = [(st, d.get('version'))] * len(todo)
        if st in (429, 503): rec('fact', id='W7 Retry-After', ok='Retry-After' in H, t=now(), why=(n, how, st, d))
        for i, g in zip(todo, got, strict=True): tries[i].append(g)
        todo = [i for i in todo if isopen(tries[i][-1][0]) and not (give_up and all(s == 429 for s, _ in tries[i]))]
        if todo: time.sleep(.3)
    rec('flood', t=t, how=how, tries=tries, t1=now())

def flood_lookups():
    "During a surge: pipelines that a node can't keep up with. Each command must get one reply."
    if SURGE.value < now(): return time.sleep(.2)
    try:
        c = Resp(ch(W.C.having('serve'))); one = command(['EXISTS', *(f'{ch(("t/long", "t/wide", "t/mid"))}:k{random.randrange(20000)}' for _ in range(2000))])
        def push():
            try:
                while SURGE.value > now(): c.s.sendall(one * 20)
                c.send(['PING'])
            except OSError: pass
        threading.Thread(target=push, daemon=True).start(); got = collections.Counter()
        while (g := c.read()) != 'PONG': got[g.split()[0] if isinstance(g, Fault) else 'answered'] += 1
        rec('surge', got=got)
    except OSError: time.sleep(.5)
