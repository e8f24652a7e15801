"""Every kind of key: local answers against those over HTTP, before and after edits, and from the folder."""
from rig import *
import csv, io, random, ipaddress
R = random.Random(1); px = Proxy(550); a = tenant('keys')
def line(c): o = io.StringIO(); csv.writer(o, lineterminator='\r\n').writerow(c); return o.getvalue()[:-2]
AL = ['a', 'A', 'ß', 'SS', 'ẞ', 'İ', 'ı', 'ς', 'Σ', ',', '"', ' ', '\n', '\r', 'é', '\U00010400', '\U00010428', 'ǅ', '\t', '\ufffd', '\ufeff', ':', '\0']
def word(n=2): return ''.join(R.choices(AL[:-1], k=R.randint(0, n)))
def v4(): return '.'.join(R.choice(['0', '1', '10', '128', '255']) for _ in range(4))
def ip():
    x = R.choice([v4, v4, lambda: '::ffff:' + v4(), lambda: '::' + v4(), lambda: R.choice(['::', '1::', 'FE80::', '::ffff:', '0:0:0:0:0:ffff:']) + R.choice(['', '1', 'a00:1', '0:0'])])()
    return x + R.choice(['', '', '/%d' % R.randint(0, 32), '/%d' % R.choice([0, 64, 80, 95, 96, 97, 104, 128])])
def mangle(k):
    i = R.randint(0, len(k))
    return R.choice([k, k, k.upper(), k.lower(), k[:i] + R.choice(AL + list('0./:%+-')) + k[i:], k[:i] + k[i + 1:], '"%s"' % k.replace('"', '""'), k + '\n', k + '\r\n'])
kinds = dict(one=('exact', 1), fold=('ignore_case', 1), two=('exact', 2), foldtwo=('ignore_case', 2), cidr=('cidr', 1))
asked = {}
def fill(n, count):
    m, c = kinds[n]
    for i in range(count):
        k = ip() if m == 'cidr' else word(3) if c == 1 else line([word(), word()])
        if R.random() < .2 and asked[n]: api('POST', T(a + '/' + n) + '/edits', {'edits': [dict(op='delete', key=R.choice(asked[n]))]})
        api('POST', T(a + '/' + n) + '/edits', {'edits': [dict(op='put', key=k, row={'v': str(i)})]}); asked[n].append(k)
for n, (m, c) in kinds.items():
    replace(a + '/' + n, 'v,y,x\n', 'allow_empty=true&match=' + m + '&key=x' + ('&key=y' if c == 2 else '')); asked[n] = []; fill(n, 70)
tok = token()['token']; r = Reader(px.urls, tok, 'keys'); ok(r.ask('keep', a))
def compare(step):
    for n in kinds:
        t = a + '/' + n; keys = [mangle(R.choice(asked[n])) for _ in range(4000)] + [ip() for _ in range(2000)] + ['', 'x' * 3000, '"' + 'x' * 2047 + '",']
        net = ok(api('POST', T(t) + '/lookup', {'keys': keys})); here = r.get(t, *keys); each = r.ask('enrich', t, keys)['each']
        bad = [(k, x, y, z) for k, x, y, z in zip(keys, net['rows'], here['rows'], each) if x != y or [x] != z.get('rows')]
        print(step, n, net['version'], here['version'], here['local'], 'hits', sum(x is not None for x in net['rows']), 'differ', len(bad), bad[:3])
compare('first')
for n in kinds: fill(n, 70)
time.sleep(1); compare('edited'); r.close(); px.set('reset'); r = Reader(px.urls, tok, 'keys'); compare('folder'); r.close()
