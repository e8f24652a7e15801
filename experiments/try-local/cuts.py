"""Writes of all kinds against a model, while the proxy stalls and resets, and the client is killed. Also checks GET T/changes?rows=true."""
from rig import *
import random, sys, collections, bisect
R = random.Random(int(sys.argv[1])); END = time.time() + int(sys.argv[2]); px = Proxy(600); a = tenant('cuts'); tok = token()['token']
KEYS = ['k%d' % i for i in range(1500)]; tables = [a + '/t%d' % i for i in range(3)]; model = {t: {} for t in tables}; acked = {}; seen = []
def write(method, path, body=None):
    key = uuid.uuid4().hex
    while True:
        try:
            r = api(method, path, body, {'Idempotency-Key': key}, port=R.choice(WEB))
            if not r.get('error') or r['error']['code'] not in ('unavailable', 'too_many_requests'): return r
        except (OSError, http.client.HTTPException): pass
        time.sleep(.1)
WEB = [int(u.rsplit(':', 1)[1]) - 600 for u in px.urls.split(',')]
def note(t, v, rows): model[t][v] = rows; acked[t] = (v, time.time())
# Files own the keys that begin with k, and edits those with e, so that the model needs no rule for clashes.
def upload(t, old):
    share = R.choice([.02, .02, 1])
    rows = {k: old[k] if k in old and R.random() > share else uuid.uuid4().hex for k in KEYS if R.random() > .01}
    r = ok(write('POST', T(t) + '/replace', 'k,v\n' + ''.join(f'{k},{v}\n' for k, v in rows.items())))
    note(t, r['version'], rows | {k: v for k, v in old.items() if k[0] == 'e'})
def writer(t):
    while time.time() < END:
        old = model[t][acked[t][0]]; x = R.random(); k = 'e%d' % R.randrange(20)
        if x < .04: upload(t, old)
        elif x < .05 and t == tables[0]: write('POST', T(t) + '/purge')
        elif x < .25 and k in old: note(t, ok(write('POST', T(t) + '/edits', {'edits': [dict(op='delete', key=k)]}))['version'], {j: v for j, v in old.items() if j != k})
        else: v = uuid.uuid4().hex; note(t, ok(write('POST', T(t) + '/edits', {'edits': [dict(op='put', key=k, row={'v': v})]}))['version'], old | {k: v})
        time.sleep(.04)
def cutter():
    while time.time() < END:
        time.sleep(R.uniform(.5, 4)); px.set(R.choice(['stall', 'reset']), R.choice([None, None, set(R.sample(sorted(px.ports), 2))])); time.sleep(R.choice([.1, 1, 3, 7])); px.set('pass')
for t in tables: upload(t, {})
r = Reader(px.urls, tok, 'cuts'); ok(r.ask('keep', a))
threads = [threading.Thread(target=writer, args=(t,)) for t in tables] + [threading.Thread(target=cutter)]
for x in threads: x.start()
count = collections.Counter(); last = {}; restart = time.time() + 25; slow = []; born = {}
while time.time() < END:
    if time.time() > restart: r.kill(); r = Reader(px.urls, tok, 'cuts'); last = {}; restart = time.time() + 25
    t = R.choice(tables); keys = R.sample(KEYS, 5) + ['e%d' % R.randrange(20) for _ in range(5)]; least = acked[t][0] if R.random() < .02 else 0; at = time.time()
    born.setdefault((t, acked[t][0]), acked[t][1])
    if least or R.random() < .6: x = r.get(t, *keys, min=least); got = [(keys, x)]; slow += [(x['ms'], x['error'])] if 'error' in x else []
    else: got = [([k], x) for k, x in zip(keys, r.ask('enrich', t, keys)['each'])]
    floor = max(least, last.get(t, 0))
    for ks, x in got:
        count[x.get('error') or ('local' if x['local'] else 'remote', x['stale'])] += 1
        if 'error' in x: continue
        if x['version'] < floor: print('WENT BACK', t, floor, x)
        last[t] = max(last.get(t, 0), x['version']); seen.append((t, ks, x, at))
    time.sleep(.002)
for x in threads: x.join()
wrong = late = 0
for t, ks, x, at in seen:
    m = model[t].get(x['version'])
    if m is None or x['rows'] != [{'k': k, 'v': m[k]} if k in m else None for k in ks]: wrong += 1; wrong < 4 and print('WRONG', t, ks, x)
    late += not x['stale'] and at - born.get((t, x['version'] + 1), at) > 5.1
print(dict(count), 'wrong', wrong, 'old but not stale', late, 'failures', len(slow), 'over 50 ms', sorted(s for s in slow if s[0] > 50)[-12:], 'versions', acked)
print('caught up', until(lambda: all((x := r.get(t, 'k1')).get('local') and x['version'] == acked[t][0] for t in tables))); r.close()
for t in tables[1:]:
    v = min(model[t]); rows = dict(model[t][v]); q = 'after=%d' % v; pages = bad = 0
    while True:
        p = ok(api('GET', T(t) + '/changes?rows=true&limit=700&' + q)); pages += 1; checked = False
        for c in p['changes'] + [None]:
            if not checked and (c is None or c['version'] > p['version']): bad += p['version'] > v and rows != model[t][p['version']]; checked = True
            if c and c['op'] == 'put': rows[c['key']] = c['row']['v']
            elif c and c['op'] == 'delete': rows.pop(c['key'], None)
            elif c: print('op', c)
        v = p['version']
        if not p['next_cursor'] and v >= acked[t][0]: break
        q = 'cursor=' + p['next_cursor'] if p['next_cursor'] else 'after=%d' % v
    print('changes', t, 'pages', pages, 'bad', bad, rows == model[t][acked[t][0]])
