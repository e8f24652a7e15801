"""Damaged folders, another token, two processes, the lease, a token's expiry, and tables that outgrow the budget or the node's limit (3 MB)."""
from rig import *
import random
R = random.Random(2); px = Proxy(650); a = tenant('fold'); tok = token()['token']
def csv(n, v='v'): return 'k,v\n' + ''.join(f'k{i},{v}{i}{"x"*30}\n' for i in range(n))
ts = [a + '/t%d' % i for i in range(24)]; keys = ['k%d' % i for i in range(0, 1500, 3)]
for t in ts: replace(t, csv(1500))
r = Reader(px.urls, tok, 'd'); ok(r.ask('keep', a)); time.sleep(2.5)
for t in ts: edit(t, dict(op='put', key='k3', row={'v': 'edited'}))
time.sleep(1); want = {t: r.get(t, *keys)['rows'] for t in ts}; r.close()
files = glob.glob(r.folder + '/*-table'); shutil.copy(files[-1], files[-2])
for i, f in enumerate(files[:-4]):
    d = bytearray(open(f, 'rb').read()); at = R.choice([R.randrange(40), R.randrange(len(d)), len(d) - 1 - R.randrange(3000)])
    if i % 2: d[at] ^= 1 << R.randrange(8)
    else: d = d[:at] + bytes(R.choice([0, len(d) - at]))
    open(f, 'wb').write(d)
def survey(): return sorted(__import__('collections').Counter(x.get('error') or (x['rows'] == want[t], x['local'], x['stale']) for t in ts for x in [r.get(t, *keys)]).items(), key=str)
px.set('stall'); s = time.time(); r = Reader(px.urls, tok, 'd'); print('damaged', round(time.time() - s), survey(), r.get(a + '/none', 'k'), r.ask('enrich', a + '/none', ['k']))
px.set('pass'); time.sleep(3); ok(r.ask('keep', a)); print('mended', survey())
second = Reader(px.urls, tok, 'd'); print('second', second.ask('keep', a)); r.kill(); drop(ts[0]); time.sleep(4); second.kill()
px.set('reset'); r = Reader(px.urls, tok, 'd'); print('after second', survey()); r.close()
r = Reader(px.urls, tok, 'd', lease=3); print('short lease', survey(), os.listdir(r.folder)); r.close()
px.set('pass'); r = Reader(px.urls, tok, 'd', lease=8); ok(r.ask('keep', a)); time.sleep(2); px.set('stall'); s = time.time(); r.close(); r = Reader(px.urls, tok, 'd', lease=8)
print('lease', r.get(ts[1], 'k1'), until(lambda: 'error' in r.get(ts[1], 'k1')), 'ended', round(time.time() - s, 1), r.ask('enrich', ts[1], ['k1'])); r.close()
px.set('pass'); s = time.time(); short = token(expires_in=14)['token']; r = Reader(px.urls, short, 'd'); ok(r.ask('keep', a)); px.set('reset'); r.close(); r = Reader(px.urls, short, 'd')
print('expiry', r.get(ts[1], 'k1'), until(lambda: 'error' in r.get(ts[1], 'k1')), 'ended', round(time.time() - s, 1), until(lambda: not on_disk(r.folder, 'xxxx'))); r.close()
px.set('pass'); r = Reader(px.urls, tok, 'd'); ok(r.ask('keep', a)); r.close(); other = token()['token']; px.set('reset'); r = Reader(px.urls, other, 'd'); print('other token', survey(), os.listdir(r.folder)); r.close(); px.set('pass')
for size in (1 << 20, 64 << 20):
    b = tenant('grow%d' % size); t = b + '/t'; replace(t, csv(100)); r = Reader(px.urls, tok, 'g%d' % size, size); ok(r.ask('keep', b)); log = []
    for i in range(10):
        v = edit(t, *[dict(op='put', key=f'n{i}-{j}', row={'v': os.urandom(250).hex()}) for j in range(1000)]); time.sleep(.4)
        x = r.get(t, f'n{i}-5'); log.append((x['version'] == v and bool(x['rows'][0]), x['local'], r.ask('stats')['bytes']))
    print('grow', size, log, os.listdir(r.folder)); r.close()
