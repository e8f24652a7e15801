"""life.py NAME...: cases that need the command line ($ALMANAC, and $OLD for release 0.3.0), files in $WORK, or the nodes' disks."""
import sys, subprocess, random, signal, glob, re
from api import *
import api
WORK = os.environ['WORK']; FEW = '--pointers 1 --stores 1 --committers 1 --builders 1 --serving 1'.split(); R = random.Random(1)
os.environ['XDG_STATE_HOME'] = WORK + '/state'
def command(*args, program='ALMANAC'): return [os.environ[program], *args, '--dir', api.CLUSTER]
def run(*args, **options):
    r = subprocess.run(command(*args, **options), capture_output=True, text=True); print('  $', *args[:5], '->', r.returncode, repr((r.stdout + r.stderr)[-300:]), flush=True); return r.stdout
def table(n, width=24): return [[f'k{k}'] + [f'{c}{R.getrandbits(width * 4):x}' for c in 'abc'] for k in range(n)]
def same(label, T, head, rows, path='/export'):
    got = parse(ok('GET', T + path)); fits = sorted(got[0]) == sorted(head); at = [got[0].index(n) for n in head] if fits else []
    print('  ', 'right' if fits and sorted([r[i] for i in at] for r in got[1:]) == sorted(rows) else f'WRONG {len(got)} {got[0]} {sorted(got[1:])[:3]} {sorted(rows)[:3]}', label, flush=True)
def change(T, **body): return ok('POST', T + '/columns', body)['upload']
def undo(T, upload): print('   undo', str(rq('POST', T + f'/uploads/{upload}/undo', ''))[:200])
H = ['id', 'a', 'b', 'c']
def unchanged():
    """A file that is not sent again, because of its digest, after the columns have changed."""
    rows = table(100000, 130); F = WORK + '/f.csv'; open(F, 'w').write(text([H] + rows)); T = '/tables/same'
    run('upload', 'acme/same', F); run('upload', 'acme/same', F)
    for body in [dict(rename={'a': 'b', 'b': 'a'}), dict(remove=['a'], add=['a'])]:
        change(T, **body); run('upload', 'acme/same', F); same(body, T, H, rows)
    change(T, remove=['c']); run('upload', 'acme/same', F); ok('POST', T + '/purge', ''); run('upload', 'acme/same', F, '--allow-schema-change'); same('after a purge', T, H, rows)
    change(T, rename={'id': 'a', 'a': 'id'}); run('upload', 'acme/same', F); same('key swapped', T, H, rows); print('  ', str(ok('POST', T + '/lookup', {'keys': ['k1', rows[1][1]]}))[:200])
def resumed():
    T = '/tables/resumed'; F = WORK + '/g.csv'; ok('POST', T + '/replace', text([H] + table(10)))
    for extra, meanwhile in [([], None), (['--review'], None), ([], 'swap'), ([], 'other file'), (['--idempotency-key', 'night'], None), (['--merge'], 'swap')]:
        for u in ok('GET', T + '/uploads')['uploads']:
            if u['state'] == 'open': ok('DELETE', T + '/uploads/' + u['upload'])
        rows = table(100000, 100); open(F, 'w').write(text([H] + rows)); args = ['upload', 'acme/resumed', F, '--part-size', '1', '--parallel', '1', *extra]; head = H
        p = subprocess.Popen(command(*args), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL); before = ok('GET', T)['version']; parts = []
        while len(parts) < 3 and p.poll() is None:
            for u in ok('GET', T + '/uploads')['uploads']:
                if u['state'] == 'open': parts = ok('GET', T + '/uploads/' + u['upload']).get('parts') or []; upload = u['upload']
            time.sleep(.02)
        p.kill(); p.wait(); print('   killed with', len(parts), 'parts;', extra, meanwhile)
        if meanwhile == 'swap': change(T, rename={'a': 'b', 'b': 'a'}); head = ['id', 'b', 'a', 'c']; before += 1
        if meanwhile == 'other file': rows[0][1] = rows[0][1][:-1] + 'Z'; old = os.stat(F); open(F, 'w').write(text([H] + rows)); os.utime(F, ns=(old.st_atime_ns, old.st_mtime_ns))
        run(*args)
        if '--review' in extra: same('preview', T, head, rows, f'/uploads/{upload}/export'); run('uploads', 'approve', 'acme/resumed', upload)
        same(f"{ok('GET', T)['version'] - before} commit", T, head, rows)
def formats():
    import duckdb
    for n in (5, 60000):
        T = f'/tables/formats{n}'; rows = table(n); ok('POST', T + '/replace', text([H] + rows)); ok('PATCH', T + '/rows/k1', {'c': 'edit'}); rows[1][3] = 'edit'
        F = WORK + '/x.parquet'; open(F, 'wb').write(rq('GET', T + '/export?format=parquet', raw=True)[1]); new = table(n); new[1][3] = 'edit'
        P = T + '/uploads/' + ok('POST', T + '/replace?review=true&format=jsonl', ''.join(json.dumps(dict(zip(H, r))) + '\n' for r in new))['upload']
        change(T, remove=['a'], add=['a'], rename={'id': 'c', 'c': 'id'})
        for path, want in [(T, rows), (P, new)]:
            open(WORK + '/y.parquet', 'wb').write(rq('GET', path + '/export?format=parquet', raw=True)[1])
            print('   parquet', n, sorted(duckdb.sql(f"select c, a, b, id from '{WORK}/y.parquet'").fetchall()) == sorted((r[0], '', r[2], r[3]) for r in want), parse(ok('GET', path + '/export?where=id:edit&columns=a,c,id')))
        ok('POST', P + '/approve', ''); same('jsonl', T, ['c', 'a', 'b', 'id'], [[r[0], '', r[2], r[3]] for r in new])
def folded():
    """Merges that are folded while a column is removed and another is added."""
    T = '/tables/folded'; n = 150000; rows = table(n, 60); ok('POST', T + '/replace', text([H] + rows)); u = change(T, remove=['a'], add=['a']); S = ['id', 'b', 'c', 'a']; added = [''] * n
    def layers(): return [(l['kind'], l['rows']) for l in ok('GET', T + '/inspect')['layers'] if l['rows']]
    for round in range(3):
        keys = R.sample(range(n), n // 10)
        for k in keys: rows[k][2] = f'b{round}{k}' * 8; added[k] = f'new{k}'
        ok('POST', T + '/merge', text([S] + [[rows[k][0], *rows[k][2:], added[k]] for k in keys])); print('  ', layers())
    for _ in range(40):
        if len(layers()) > 1: time.sleep(1)
    print('  ', layers()); same('folded', T, S, [[r[0], *r[2:], x] for r, x in zip(rows, added)]); undo(T, u); same('undone', T, H, rows)
    print('  ', ok('POST', T + '/lookup', {'keys': [r[0] for r in rows[:9000]], 'min_version': ok('GET', T)['version']})['rows'] == [dict(zip(H, r)) for r in rows[:9000]])
def upgraded():
    """Needs a folder without a cluster. Goes on to a backup and a recovery."""
    run('up', *FEW, '--port', os.environ['PORT'], program='OLD'); rq('PUT', '', ''); all = {}
    for n in (20, 60000):
        T = f'/tables/old{n}'; rows = table(n, 40); ok('POST', T + '/replace', text([['id', 'x', 'b', 'c']] + rows)); ok('PATCH', T + '/rows/k1', {'x': 'aedit'}); ok('PATCH', T, {'rules': {'x': {'required': True}}})
        ok('POST', T + '/replace?rename=x:a', text([H] + rows)); first = [list(r) for r in rows]; first[1][1] = 'aedit'; rows[3][1] = 'anew'; last = ok('POST', T + '/replace', text([H] + rows))['upload']; rows[1][1] = 'aedit'
        new = table(n, 40); U = T + '/uploads/' + ok('POST', T + '/uploads', '')['upload']; ok('PUT', U + '/parts/1', text([H] + new[:n // 2]))
        M = T + '/uploads/' + ok('POST', T + '/uploads?mode=merge', '')['upload']; ok('PUT', M + '/parts/1', 'id,a,b,c\nk5,am,bm,cm\n')
        all[T] = rows, new, U, M, first
    run('down', program='OLD'); run('up'); print('  ', str(rq('POST', T + '/columns', {'add': ['id']}))[:200]); run('cluster', 'upgrade', '--finish'); kept = {}
    for T, (rows, new, U, M, first) in all.items():
        same('as it was', T, H, rows); change(T, rename={'a': 'b', 'b': 'a'}); u = change(T, remove=['c']); S = ['id', 'b', 'a', 'c']
        ok('POST', M + '/commit', {'parts': 1}); rows[5][1:3] = 'am', 'bm'; same('merge', T, S[:3], [r[:3] for r in rows]); undo(T, u); same('undone', T, S, rows)
        change(T, remove=['c'], add=['c']); ok('PUT', U + '/parts/2', text([H] + new[len(new) // 2:])); ok('POST', U + '/commit', {'parts': 2}); new[5] = rows[5]; new[1][1] = 'aedit'
        same('replace', T, S, [r[:3] + [''] for r in new]); print('  ', ok('GET', T).get('rules', ok('GET', T).get('settings')))
        print('   restore', rq('POST', T + '/restore', {'version': ok('GET', U)['base'] - 1})[0]); same('restored', T, H, first)
        kept[T] = change(T, remove=['a'], add=['a']), first; ok('POST', T + '/replace?review=true', text([H] + new))
    run('backup', WORK + '/backup'); run('down'); api.CLUSTER += '2'; run('recover', WORK + '/backup', *FEW, '--port', os.environ['PORT'])
    for T, (u, rows) in kept.items():
        same('recovered', T, H, [[r[0], '', r[2], r[3]] for r in rows]); undo(T, u); print('  ', ok('GET', T + '/rows/k1'), ok('GET', T).get('settings'), str(ok('GET', T + '/uploads'))[:300])
        u = change(T, remove=['b']); undo(T, u); print('  ', rq('POST', T + '/purge', '')[0], ok('GET', T + '/rows/k1'))
    run('down')
def erased():
    """Leaves marks in a column that is removed and purged. Random text, so that `left` finds it if it isn't compressed, and misses its size if it is."""
    marks = {}
    def mark(where): marks[m := ''.join(R.choices('GHIJKLMNOPQRSTUVWXYZ!#$%&', k=24))] = where; return m
    for n in (10, 8000, 40000):
        T = f'/tables/erased{n}'; rows = [[f'k{k}', 'v', f'{R.getrandbits(800):x}'] for k in range(n)]; head = [['id', 'a', 's']]
        rows[0][2] = mark(f'file {n}'); ok('POST', T + '/replace', text(head + rows)); rows[1][2] = mark(f'difference {n}'); ok('POST', T + '/replace', text(head + rows))
        ok('POST', T + '/merge', f'id,a,s\nk2,v,{mark(f"merge {n}")}\n'); ok('PATCH', T + '/rows/k3', {'s': mark(f'patch {n}')}); ok('PUT', T + '/rows/new', {'s': mark(f'put {n}')})
        ok('PATCH', T, {'rules': {'s': {'max_length': 999}}}); rows[3][2] = mark(f'clash {n}'); ok('POST', T + '/replace', text(head + rows))
        rows[4][2] = mark(f'review {n}'); ok('POST', T + '/replace?review=true', text(head + rows))
        M = T + '/uploads/' + ok('POST', T + '/uploads?mode=merge', '')['upload']; ok('PUT', M + '/parts/1', f'id,a,s\nk5,m,{mark(f"open merge {n}")}\n')
        change(T, remove=['s']); ok('PUT', T + '/rows/k3', {'a': 'b'})
    json.dump(marks, open(WORK + '/marks.json', 'w')); left()
    for n in (10, 8000, 40000):
        T = f'/tables/erased{n}'; print('   purge', rq('POST', T + '/purge', ''), [u['state'] for u in ok('GET', T + '/uploads')['uploads']])
def left():
    marks = json.load(open(WORK + '/marks.json')); pattern = re.compile('|'.join(map(re.escape, marks)).encode())
    for f in subprocess.run(['grep', '-rlaF', *[x for m in marks for x in ('-e', m)], CLUSTER], capture_output=True, text=True).stdout.split():
        print('  ', f[len(CLUSTER):], sorted({marks[m.decode()] for m in pattern.findall(open(f, 'rb').read())}))
    print(subprocess.getoutput(f'du -sm {CLUSTER}/*/* {CLUSTER}/*-* | sort -rn | head -5'))
for name in sys.argv[1:]:
    print(name)
    try:
        if name != 'upgraded': rq('PUT', '', '')
        globals()[name]()
    except (AssertionError, KeyError) as e: print('FAILED', repr(e))
