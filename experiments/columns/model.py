"""model.py KIND ROWS WIDTH STEPS SEED...: random steps on a real cluster, each checked against a model that knows columns by id.
KIND is exact, pair, case or cidr. SHARDS=N splits the table, and KILL=1 kills a node during some steps."""
import collections, copy, glob, random, signal, subprocess, sys, threading
from api import *
KIND, N, WIDTH, STEPS = sys.argv[1], *map(int, sys.argv[2:5])
KEYS = [0, 1] if KIND == 'pair' else [0]
def key_cells(k):
    return {'exact': [f'k{k}'], 'pair': [f'p{k % 7}', f'q{k}'], 'case': [f'Key{k}'], 'cidr': [f'{10 + (k >> 16)}.{k >> 8 & 255}.{k & 255}.0/24']}[KIND]
def key(k): return ','.join(key_cells(k))
def asked(k): return key(k).upper() if KIND == 'case' else key(k).replace('.0/24', '.9')
def crash(R):
    node = R.choice(sorted(glob.glob(CLUSTER + '/**/*pid', recursive=True))); delay = R.random() ** 2 * .4
    def run():
        time.sleep(delay); os.kill(int(open(node).read().split()[0]), signal.SIGKILL); time.sleep(.3)
        subprocess.run([os.environ['ALMANAC'], 'up', '--dir', CLUSTER], capture_output=True)
    thread = threading.Thread(target=run); thread.start(); return thread, node
class Table:
    def __init__(s): s.cols, s.file, s.edits, s.merged = {}, {}, {}, {}
    def copy(s):
        t = Table(); t.cols, t.file, t.edits, t.merged = dict(s.cols), dict(s.file), dict(s.edits), dict(s.merged); return t
    def row(s, k):
        cells = s.file.get(k)
        if k in s.edits: cells = None if s.edits[k] is None else {**(cells or {}), **s.edits[k]}
        return None if cells is None else key_cells(k) + [cells.get(c, '') for c in s.cols if c not in KEYS]
    def names(s): return [s.cols[c] for c in KEYS] + [n for c, n in s.cols.items() if c not in KEYS]
    def take(s, file):
        s.file = dict(file)
        for k, cells in s.merged.items():
            if cells is None: s.file.pop(k, None)
            else: s.file[k] = {**s.file.get(k, {}), **cells}
def play(seed):
    R = random.Random(seed); T = f'/tables/{KIND}{seed}'; t = Table(); log = []; next_id = 6
    t.cols = {c: f'n{c}' for c in KEYS + [2, 3, 4, 5]}; hot = range(40); source = {}; changes = []; past = []; pending = None; last = None; purged = False
    def value(c): return f'c{c}x{R.getrandbits(WIDTH * 4):x}'
    def live(): return [c for c in t.cols if c not in KEYS]
    def cells(): return {c: value(c) for c in live()}
    def csv_of(file, keys=None):
        order = list(t.cols); n = len(KEYS)
        if source and R.random() < .3: R.shuffle(order)
        return text([[t.cols[c] for c in order]] + [[key_cells(k)[c] if c < n else file[k].get(c, '') for c in order] for k in (file if keys is None else keys)])
    def nightly():
        ids = set(live()); fill = R.random() < .5
        file = {k: v if v.keys() == ids else {c: v.get(c, value(c) if fill else '') for c in ids} for k, v in source.items()}
        for k in R.sample(range(N + N // 20), int(N * R.choice([0, .01, .01, .12]))) + R.sample(hot, R.choice([0, 5])):
            if k not in hot and R.random() < .2: file.pop(k, None)
            else: file[k] = cells()
        return file
    def merge_rows(): return {k: cells() for k in R.sample(range(N + N // 20), R.choice([5, 5, N // 100, N // 8])) + R.sample(hot, 3)}
    def merge(rows):
        for k, v in rows.items():
            v = {c: v.get(c, '') for c in v if c in t.cols}; t.file[k] = {**t.file.get(k, {}), **v}; t.merged[k] = v
    def check(t, export, lookup, extra={}):
        names = t.names(); got = parse(ok('GET', export)); assert sorted(got[0]) == sorted(names), ('header', got[0], names)
        at = [got[0].index(n) for n in names]; have = {tuple([r[i] for i in at]) for r in got[1:]}
        want = {tuple(r) for r in map(t.row, t.file.keys() | t.edits.keys()) if r}
        assert have == want and len(got) - 1 == len(want), (export, names, len(have - want), len(want - have), sorted(have - want)[:2], sorted(want - have)[:2])
        keys = list(hot) + R.sample(range(N + N // 20), 60 if 'history' in lookup else min(N, 500))
        rows = ok('POST', lookup, {'keys': [asked(k) for k in keys], **extra})['rows']
        for k, row in zip(keys, rows): assert row == (t.row(k) and dict(zip(names, t.row(k)))), (lookup, k, row, t.row(k))
    def new_file(file, reply):
        nonlocal source, changes, last
        old = t.copy(); t.take(file); source = file
        if not reply.get('repeat'): changes = []; last = (reply['upload'], old)
    first = {k: cells() for k in range(N)}
    options = {'pair': 'key=n0&key=n1', 'case': 'match=ignore_case', 'cidr': 'match=cidr'}.get(KIND, '')
    ok('POST', T + '/replace?' + options, csv_of(first)); source = first; t.take(first)
    if 'SHARDS' in os.environ:
        ok('PATCH', T, {'shards': int(os.environ['SHARDS']), 'copies': 1}); ok('POST', T + '/replace', csv_of(first)); print('shards', str(ok('GET', T))[:900])
    for step in range(STEPS):
        op = R.choice('replace replace merge merge edit edit edit columns columns columns columns uncolumn uncolumn undo restore purge open open finish finish finish'.split())
        if pending and op in ('replace', 'undo', 'restore', 'purge', 'open') or op == 'merge' and pending and pending[0] == 'merge': op = R.choice(['finish', 'columns'])
        if op == 'finish' and not pending or op == 'uncolumn' and not changes or op == 'undo' and not last or op == 'restore' and not past: continue
        log.append(op); killer = None
        if 'KILL' in os.environ and (op == 'finish' or R.random() < (.5 if pending else .1)): killer, node = crash(R); log.append('kill ' + node[len(CLUSTER):])
        try:
            if op == 'replace': file = nightly(); new_file(file, ok('POST', T + '/replace', csv_of(file)))
            elif op == 'merge': rows = merge_rows(); ok('POST', T + '/merge', csv_of(rows)); merge(rows); log.append(len(rows)); last = None
            elif op == 'edit':
                batch = []
                for k in R.sample(hot, 8):
                    how = R.choice(['put', 'patch', 'patch', 'delete']) if t.row(k) else 'put'
                    v = None if how == 'delete' else cells() if how == 'put' else {(c := R.choice(live())): value(c)}
                    batch.append({'op': how, 'key': key(k), **({'row': {t.cols[c]: x for c, x in v.items()}} if v else {})})
                    t.edits[k] = v and {**(t.edits.get(k) or {}), **v}
                ok('POST', T + '/edits', {'edits': batch}); log.append([(e['op'], e['key']) for e in batch])
            elif op == 'columns':
                old = dict(t.cols); body = {}; how = R.sample(['add', 'remove', 'rename', 'swap'], R.choice([1, 1, 2]))
                def free(): return R.choice([n for n in (f'n{i}' for i in range(14)) if n not in t.cols.values()])
                if 'remove' in how and len(live()) > 2: body['remove'] = [t.cols.pop(R.choice(live()))]
                if 'rename' in how: c = R.choice(list(t.cols)); t.cols[c] = free(); body['rename'] = {old[c]: t.cols[c]}
                elif 'swap' in how: a, b = R.sample(list(t.cols), 2); t.cols[a], t.cols[b] = old[b], old[a]; body['rename'] = {old[a]: old[b], old[b]: old[a]}
                if 'add' in how and len(live()) < 6: t.cols[next_id] = free(); body['add'] = [t.cols[next_id]]; next_id += 1
                log.append(body)
                if body: changes.append((ok('POST', T + '/columns', body)['upload'], old))
            elif op == 'uncolumn': upload, t.cols = changes.pop(); ok('POST', T + f'/uploads/{upload}/undo', '')
            elif op == 'undo':
                ok('POST', T + f'/uploads/{last[0]}/undo', ''); t.file = last[1].file; last = None; changes = []
            elif op == 'restore':
                version, old = R.choice(past[-5:]); status, reply = rq('POST', T + '/restore', {'version': version}); log.append((version, status))
                assert status in (200, 410), reply
                if status == 200: t = old.copy(); changes = []; last = None
            elif op == 'purge':
                ok('POST', T + '/purge', ''); changes = []; past = []; last = None
                for k in [k for k in t.edits if t.edits[k] is None]: t.merged.pop(k, None); t.file[k] = {}
            elif op == 'open':
                how = R.choice(['parts', 'review', 'review', 'review parts', 'merge']); log.append(how); file = merge_rows() if how == 'merge' else nightly(); keys = list(file); late = None
                if how == 'review': upload = ok('POST', T + '/replace?review=true', csv_of(file))['upload']
                else:
                    upload = ok('POST', T + '/uploads' + {'merge': '?mode=merge', 'parts': ''}.get(how, '?review=true'), '')['upload']
                    ok('PUT', T + f'/uploads/{upload}/parts/1', csv_of(file, keys[:len(keys) // 2])); late = csv_of(file, keys[len(keys) // 2:])
                pending = (how, upload, file, late)
            elif op == 'finish':
                how, upload, file, late = pending; U = T + '/uploads/' + upload
                if late: ok('PUT', U + '/parts/2', late); reply = ok('POST', U + '/commit', {'parts': 2})
                if how == 'review parts': pending = ('review', upload, file, None)
                else:
                    if how == 'review': reply = ok('POST', U + '/approve', '')
                    pending = None
                    if how == 'merge': merge({k: {c: v.get(c, '') for c in v} for k, v in file.items()}); last = None
                    else: new_file(file, reply)
            if killer: killer.join()
            version = ok('GET', T)['version']; log.append(f'v{version}'); count[op] += 1
            check(t, T + '/export', T + '/lookup', {'min_version': version}); past.append((version, t.copy()))
            if pending and pending[0] == 'review':
                seen = t.copy(); seen.take(pending[2]); check(seen, T + f'/uploads/{pending[1]}/export', T + f'/uploads/{pending[1]}/lookup')
            if R.random() < .15:
                v, old = R.choice(past[-6:])
                if rq('HEAD', T + f'/export?version={v}')[0] == 200: check(old, T + f'/export?version={v}', T + '/history/lookup', {'version': v})
        except AssertionError as e:
            print('FAILED', T, step, str(e)[:1500], '\n  ', log[-40:], flush=True); return
    seen = ok('GET', T + '/inspect'); print('passed', T, [(l['kind'], l['files']) for l in seen['layers']], [c['matches'] for c in seen['copies']], flush=True)
count = collections.Counter(); rq('PUT', '', '')
for seed in sys.argv[5:]: play(int(seed))
print(dict(count))
